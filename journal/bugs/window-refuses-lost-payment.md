# A lost payment could not be paid again after a long outage

Found by a model that tested release 0.5.0 on real processes.

## How it showed

`reconcile` listed the payment as lost, and the same request got 409 `outside_window`, whose message forbids a new creation time.

## Cause

The window counted the outage, although the log has no block of that time.

## Fix

The window does not count the time between a generation's last kept block and its start, for refusals and for forgetting. The genesis file has both times.

## Options

Exempting only the listed references would not help a backup, a second gateway or a forgotten payment.

## Cost

The kept payments are remembered for longer, but the state file holds no more than one window of them.

## Test

`window_does_not_count_the_time_that_a_generation_has_withdrawn`.
