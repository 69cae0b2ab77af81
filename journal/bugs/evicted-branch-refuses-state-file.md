# Sixteen recoveries refused the state file of an idle key

Found by a model that tested the fixes of restarts and overload. No release had this bug.
A key paid, all validators were moved 16 times without losing a block, and the file was then refused for lost blocks.

## Cause

A block lists at most 16 recoveries. The branch of the file's block was evicted from that list, and so counted as abandoned.

## Fix

If its branch is evicted, the comparison first restores the earlier recoveries from the blocks that list them, as a follower's survey does.
If no node has those blocks, the file is unconfirmed instead of permanently refused. Accepting it would let a hostile node hide a loss.

## Cost

One more header request for each 15 recoveries since the file's last use. If those blocks are pruned, the file needs `--archive` or `--skip-pruned` once.

## Test

`idle_key_pays_after_the_latest_block_has_evicted_its_branch`.
