# After a corrected clock step, later ones were not ignored

Found by a model that tested recorded histories against the promises, on 0.3.0.
All clocks stepped 25 s ahead and were corrected. A later step of an hour moved block time 25 s ahead again.

## Cause

The witness raised its limit to a wall clock near block time, and never lowered it. The old error counted as elapsed time for the rest of the run.

## Fix

What the witness learns from block time is kept apart from its start time, and falls as soon as both the wall clock and block time are lower. A start time that block time never agreed with falls too.
A start time that it did agree with stays. Lowering that one would make the correction of clocks that stepped back look like a wrong step ahead, and the two cases give a validator the same readings. The fix is local and costs nothing.

## Tests

`corrected_step_adds_nothing_to_the_budget`, `start_ahead_is_forgotten_if_block_time_never_followed_it` and `correction_of_slow_clocks_is_no_step` in `morrow-types`.
