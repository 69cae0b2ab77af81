# Recurring bursts were shed

Found by a model that tested the new shedding rule on real processes.
Bursts at 75% of the capacity lost 8 to 19% of their transfers, all of which 0.3.0 acknowledged. No release had this bug.

## Cause

The first fix of [the overload test](bug-overload-test-fails-under-load.md) added one for a growing period and for the first shrinking one, and subtracted one for others. It ignored sizes, so the count rose from burst to burst.

## Fix

Only a new peak of the backlog counts. Three periods without one, or one in which the client never had to wait, reset the count.

## Tests

`recurring_bursts_that_drain_are_not_shed` in `morrow-client`.

## Still open

The finder's script later failed in 2 of 6 runs on 1866875, and in 3 of 10 on 9fa4e00, each beside other networks on one machine. In the four failed runs whose output was read, 666 to 3,208 of 42,000 transfers ended as `unknown`.
The cause is not known, and no test shows it yet.
