# A copied development network makes no blocks

Found by a model that tested the fixes of recovery on real processes.
On a copy of its directory, `devnet` never became ready and named no cause. A renamed directory works, and so did the copy in release 0.3.0.

## Cause

[A copied vote log counts as lost](undeclared-restore-votes-twice.md), and all four were copies.

## Fix

A clean stop now closes the vote log with a marker. A copy of a closed log is still lost state, because the original may have run again. But if more than f logs are such copies, **every** validator
has answered, and none has lost state in another way, they resume through a recovery view without a flag. No forgotten vote lies in that view, and no honest validator holds a later block.

## Options

- Trusting a closed copy would let a validator on last week's backup vote twice.
- A quorum of answers is not enough: the validator that is down may be the only one whose copy is current.
- Passing `--accept-lost-votes` from `devnet` would not help members that all move to larger volumes.

## Cost

Blocks resume after 30Δ, and the move uses one of the epoch's 31 recoveries. Copies of killed or running validators still need the flag, and so does a network with a validator that is down.

If every validator is restored from an old closed copy without `--recover`, the bytes equal those of a move. The network then resumes from the backups, as 0.3.0 did, and observers with later blocks exit.

## Test

`network_resumes_after_every_data_directory_is_copied` in `crates/morrow/tests/node/branches.rs`; `copied_network_resumes_without_a_flag_or_a_loss` and `outdated_copies_wait_for_every_vote_log` in `crates/morrow-core/tests/scripted/recovery.rs`.
