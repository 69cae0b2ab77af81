# Slow clocks that caught up gradually drove block time ahead

Found by a model that tested the fix of block time on real processes.
All clocks stepped back an hour and returned in steps of 2 s. Block time then led by 107 s, and ids of the true time were `expired`.

## Cause

Behind block time, half of each advance of the network clock counted as elapsed time, up to 1.15 s a block. No budget covered it.

## Fix

While a leader's clock is behind block time, its proposals leave out forward steps, so the network clock runs at the monotonic rate. A lower limit for each block was rejected: it would slow block time to a quarter, and double the duplicate window. A hostile leader can still add 1.15 s in its turn.

## Tests

`gradual_correction_of_slow_clocks_gives_no_lead` in `morrow-types`.
