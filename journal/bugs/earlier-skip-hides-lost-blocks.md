# An earlier `--skip-pruned` hid lost blocks

Found by a model that tested the fixes of recovery from lost state, before the release. After that flag, a recovery and pruning, a lost payment stayed acknowledged and a reference was paid twice.

## Cause

The flag, like an archive, exempted the blocks below the cursor from every later check.

## Fix

Both record the branch on which they were used. The exemption ends where a later recovery has left that branch.

## Cost

None.

## Test

`lost_blocks_are_noticed_after_their_heights_are_pruned` in `morrow`.
