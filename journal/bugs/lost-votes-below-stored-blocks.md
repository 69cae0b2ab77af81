# Blocks never resumed if every vote log ended below them

Found by a model that tested the operator's procedures, on release 0.3.0.

## How it showed

After `--accept-lost-votes`, views advanced and every validator voted, but the height stayed. Disks that were refilled from an archive always did this.

## Cause

Consensus resumed from the vote log and the sequencer from the last stored block. Consensus then finalized a chain that did not contain that block.

## Fix

Unless f + 1 peers are intact and consensus has passed the last block, a quorum notarizes that block's proposal again in a recovery view, and continues from there (`recovery.rs`).
Intact validators join f + 1 such votes, so they need no flag. A voter sequences nothing more from earlier views. Any quorum of stored votes includes one such voter,
so the abandoned branch gets no new receipt. The vote is logged, and lapses if the validator downloads a later block.

## Options

- Notarizing the block again in its own view needs no gap, but reuses views. See `bugs/forgotten-finalization-halts-epoch.md`.
- The stored finalization of the last block is absent if the block was downloaded.
- One vote that nullifies all skipped views needs no agreement on a height. A replayed notarization could then still become the parent.

## Cost

Such a recovery takes 30Δ longer, and an epoch has room for 31. View numbers jump by at least 2^30. No stored format changes.

## Test

`blocks_resume_if_every_vote_log_ends_below_them` in `crates/morrow-core/tests/scripted/recovery.rs`.
