# The clock alerts kept the timing of genesis

Found by a model that tested the core on real processes.
After a change of `delay_bound_ms` from 100 to 1,500, on links of 900 ms, all validators reported their shared clock as wrong.

## Cause

The monitor allows ten delay bounds for a block to become durable, and kept the parameters of its start.

## Fix

It takes the parameters of each epoch. The threshold of the lag alert follows them too.

## Test

`clock_alert_follows_a_change_of_the_delay_bound` in the node tests.
