# An abandoned block with a later time stops a recovered network

Found by a model that tested the fixes of recovery on real processes. **This bug is open.**
The clocks stepped 140 s ahead, and three of four validators then resumed from backups with correct clocks. When the fourth returned with its old disk, those three exited, in both runs.

## Cause

[The fix for reused views](bug-repeated-change-stops-recovered-network.md) takes the branch with the later timestamp for the current one. Before that fix, only the returning validator exited in this case.

## State

Nothing was tried yet. Within one epoch, the views could overrule the timestamps. By reading, a hostile member can also send such a header, until block time has passed it.

## Test

None.
