# An abandoned block with a later time stops a recovered network

Found by a model that tested the fixes of recovery on real processes.
The clocks stepped 140 s ahead, and three of four validators then resumed from backups with correct clocks. When the fourth returned with its old disk, those three exited, in both runs.

## Cause

[The fix for reused views](repeated-change-stops-recovered-network.md) takes the branch with the later timestamp for the current one. Before that fix, only the returning validator exited in this case.

## Fix

The first fix let views overrule timestamps within one epoch. The returning validator then kept running until block time had passed its own. And if both branches had a change of epoch,
the three recovered validators still exited, which a later run on real processes confirmed.

Timestamps no longer choose a branch. A validator exits only if [f + 1 members are on another one](pruned-gap-hides-abandoned-blocks.md).

## Test

`abandoned_block_with_a_later_timestamp_stops_no_recovered_validator` in `morrow-core`.
