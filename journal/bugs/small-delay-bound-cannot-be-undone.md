# A far too small delay bound could not be undone

Found by a model that tested other models' unproven leads, on 0.3.0.
After a change to a Δ of 5 ms on links of 300 ms, no block finalized, so no further change could activate.

## Cause

Timeouts stopped doubling at 16 times their length.

## Fix

They go on doubling with the age of a view until they suit a Δ of 1.6 s, which is where the default Δ ends. Nothing changes for a Δ of 100 ms or more. Unlimited doubling was rejected, because hostile validators raise the age during an outage.

## Tests

`blocks_finalize_when_real_delays_are_a_hundred_times_the_delay_bound` in `morrow-core`.
