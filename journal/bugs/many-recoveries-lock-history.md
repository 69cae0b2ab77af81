# After 17 recoveries, valid blocks counted as abandoned

Found by a model that tested the fixes of recovery from lost state.

## How it showed

All data directories were copied 17 times, and each move is a recovery. A wiped validator then lacked about 180 blocks for good, and a new observer 170. The 32nd move in one epoch stopped blocks, also with `--accept-lost-votes`, and no message named the cause.

## Cause

A block lists 16 recoveries. A further one evicts the oldest branch id, and every block of an evicted branch counted as abandoned.
Each recovery also skips 2^31 of an epoch's 2^36 views, and moves could use all of them without any operator's consent.

## Fix

- An observer restores the evicted ids. The first block of the oldest listed branch is identified by its id, and lists 14 evicted recoveries. Repeating that step yields the whole history.
- A validator restores them in the same way, when it needs a block whose digest it does not know. The first fix relied on digests alone, which [caused a bug](repair-takes-abandoned-block.md).
- A move without a flag leaves the last 8 recoveries of an epoch. `/readyz` and `/safez` then name the flag and the change of epoch that renews the count. They also say when no recovery is left.

## Options

A longer list only moves the limit. Leaving moves out of the list is unsound, because a restore of old, cleanly stopped copies has the same bytes as a move.
An observer reads forward, so links alone would let it follow an abandoned branch to its end.

## What stayed open

By reading: after more than 16 recoveries, a validator whose log ends in an evicted branch counts as abandoned, and `observe --import` refuses such a branch below stored blocks that have evicted it.

## Cost

An observer's first survey fetches one more chunk from its sources for every 14 evicted recoveries. The 24th move in one epoch needs a flag.

## Tests

`restored_history_separates_every_old_branch_from_its_abandoned_blocks` in `crates/morrow-types/src/branch.rs`.
`backfill_takes_only_the_linked_blocks_of_evicted_branches` and `moves_leave_the_last_recoveries_of_an_epoch_to_the_flag` in `crates/morrow-core/tests/scripted/recovery.rs`.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
