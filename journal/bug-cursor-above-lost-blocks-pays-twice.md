# A state file skipped heights that the network had used again

## How it showed

A model that tested the operator's tools found it. All validators were restored from backups. One copy of a state file then paid at a reused height,
and another, which had read the lost blocks, paid the reference again.

## Cause

Nothing tied the cursor to the blocks that it had passed.

## Fix

The file now records the height of the block whose timestamp it keeps. At a start, after a failure and after a pause, the follower fetches that header
before it advances. Each latest header and each archived one is compared too: block time increases with the height, so a lower block with a later time
also proves the loss. The file is then refused for good, because it may also report lost payments.

This narrows the bug. If the reused height is pruned before the file next runs, every retained header is consistent with both histories.
`known_issue_lost_block_is_noticed_after_its_replacement_is_pruned` records that. A file of an earlier release has no such height until its first
read.

## Options

Refusing whenever the header is pruned would stop every idle key. Reading the log again from height 1 would find the new payment, but keep the lost
ones as paid.

## Cost

One more header request for each command. After such a recovery, the file must be rebuilt with `--adopt-state`.

## Test

`state_file_that_has_read_lost_blocks_is_refused`. It fails against the binary of release 0.3.0.
