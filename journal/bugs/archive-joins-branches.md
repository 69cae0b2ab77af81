# `reconcile` joined archives and receipts of different branches

Found by a model that tested the operator's tools and procedures.

## How it showed

After a recovery, a state file with a cursor in the lost blocks accepted an archive of the new branch that began at that cursor. It then lacked a payment, and paid it again. Two daily archives did the same.
In the other direction, an archive or a receipt from before the loss made a current file report a lost payment as acknowledged.

## Cause

The import joined blocks by height, and compared only the order of timestamps, which both cases satisfy.

## Fix

- The file keeps the digest of its last block, and the next must link to it. Without a digest, the archive's recoveries must not have abandoned the cursor.
- Consecutive archives of one command must link, or at least share a branch.
- The file keeps the recoveries that it has seen, and refuses a block that they exclude. That check comes first, so that a wrong archive cannot mark a good file as lost.
- A receipt certifies no branch. It is refused if it is above a recovery and older than the new branch's first known block.

## Cost

Some valid receipts from just after a recovery need an archive instead. A file that has not seen the recovery cannot judge an import; its next comparison with the log checks its last block, its last transfer and [each imported block](lost-import-below-current-one.md).

## Test

`archives_and_receipts_of_different_branches_are_not_joined`.
