# A replay and a returning validator stopped a recovered network

Found by a model that tested the fixes of recovery on real processes. The fix in `bugs/pruned-gap-hides-abandoned-blocks.md` caused it.

## How it showed

Three of four validators recovered from backups. One of them then sent an abandoned header, and the fourth returned with its old disk. The two honest current validators exited.

## Cause

The exit took f + 1 reports of another branch. But f honest members can have missed the recovery, so an abandoned branch can have 2f reporters.

## Fix

- f + 1 reports stop a validator only if they list its own recoveries and a further one. No abandoned branch extends the current one in that way. Any other conflict takes a quorum.
- A peer that conflicts with the log can exclude no download, and is no witness of a certificate.

## Options

Always requiring a quorum is simpler. But one silent member of four would then keep the holder of abandoned blocks running, even after a single recovery.

## Cost

After a second restore, a validator with blocks from in between exits only once a quorum has answered. Until then it is not ready.

A returning validator still counted as a witness until its header had arrived; see `bugs/abandoned-certificate-gets-enough-witnesses.md`.

## Test

`abandoned_branch_with_2f_reporters_neither_stops_a_validator_nor_blocks_its_downloads` in `crates/morrow-core/tests/scripted/recovery.rs`.
