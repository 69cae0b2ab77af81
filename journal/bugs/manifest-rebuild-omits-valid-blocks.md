# A rebuilt manifest can omit valid blocks

Found by a model that tested the [fix for rebuilt manifests](manifest-rebuild-restores-abandoned-blocks.md), which caused it. It stayed open at first.
One backup was restored twice. A validator held the longer branch of the first restore, started under read errors, stored the valid branch, and lost `manifest` while below its former height.
`archive export` then called a valid block missing. The validator exits with or without that fix, its peers keep the blocks, and by reading no bytes are deleted.

## Cause

The rebuild trusts the recoveries of the highest block, which is itself abandoned here.

## Options

Undoing the fix would acknowledge abandoned payments after fewer faults, which is worse. No other option was tried.

## Test

`known_issue_manifest_rebuild_restores_no_abandoned_block_above_the_log` shows the same cause. The second restore has no test of its own.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
