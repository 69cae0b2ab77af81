# Recurring outages stopped retention

Found by a model that tested storage, retention and clocks, on 0.3.0.
After an outage of a day, and then one of a minute within every period, nothing was pruned for nearly three periods.

## Cause

The sum of all jumps in the network's life was subtracted from every age while the latest jump was within one period.

## Fix

Each block's own clock state has the sum up to that block, so its age now leaves out exactly the jumps since it. The same time decides when a recovering validator gives up on old blocks.
Resetting the sum would have deleted blocks early. The cost is one read of a block's head for each probe of the binary search. Any stall of over 10 s now counts as a jump, after which each block carries 64 bytes of clock state.

## Tests

`recurring_outages_do_not_stop_retention` in `morrow-storage`.
