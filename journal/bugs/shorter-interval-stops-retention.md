# A shorter block interval stopped retention

Found by a model that tested the core on real processes.
After a change from 1,000 to 100 ms, nothing was pruned for 55 s of a period of 60 s, and the oldest block reached an age of 117 s.

## Cause

A block is pruned only if the later ones fill the period. All of them counted with the latest epoch's interval.

## Fix

Each counts with the interval of its own epoch, which the stored handovers give.

Catch-up uses only the current interval. I took that to be harmless, but after a change to a longer one and a wipe, a tester got `UNAVAILABLE` for 25 s: catch-up had dropped blocks that storage still expected.
So no block counts for less than the current interval.

## Test

`change_to_a_shorter_interval_does_not_stop_retention` and `change_to_a_longer_interval_keeps_the_period_and_agrees_with_catch_up` in `morrow-storage`.
