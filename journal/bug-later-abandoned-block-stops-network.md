# An abandoned block with a later time stops a recovered network

Found by a model that tested the fixes of recovery on real processes.
The clocks stepped 140 s ahead, and three of four validators then resumed from backups with correct clocks. When the fourth returned with its old disk, those three exited, in both runs.

## Cause

[The fix for reused views](bug-repeated-change-stops-recovered-network.md) takes the branch with the later timestamp for the current one. Before that fix, only the returning validator exited in this case.

## Fix

Within one epoch, a header whose view precedes the validator's recovery no longer counts as a replacement, whatever its time.

**Two cases stay open, by reading.** The returning validator does not exit until block time has passed its own. And after a change of epoch only the timestamps remain, so the recovered validators can still exit.

## Test

`abandoned_block_with_a_later_timestamp_stops_no_recovered_validator` in `morrow-core`.
