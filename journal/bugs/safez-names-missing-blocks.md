# `/safez` named missing blocks on a validator that had them all

Seen by a model that tested moves and `reconfigure recover` on real processes: at equal heights, the reason was "blocks to fetch or sync: at least 1".

## Cause

A validator that has lost state is not whole until the leases of its earlier reports have ended, or while it lacks an earlier handover. The count of missing blocks is at least 1 meanwhile, and the reason quoted that count.
The refusal itself was right.

## Fix

With every block on disk, the reason names the leases or the handover. The count is unchanged, because clients take 0 to mean whole.

## Test

`wiped_validator_with_every_block_names_the_leases_as_its_unsafe_reason` in `crates/morrow/tests/node/signals/recovery.rs`.
