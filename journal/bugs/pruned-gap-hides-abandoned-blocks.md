# A validator kept abandoned blocks behind a pruned gap

A model that fixed recovery predicted this. Another then reproduced it on real processes.

## How it showed

Three of four validators resumed from backups, activated a change, and pruned the heights after the fork. The fourth validator and an observer then returned with abandoned blocks.
Both skipped the gap and kept running, and the validator reported that it was caught up.

## Cause

Nothing durable said where the log had forked. Earlier fixes guessed the branch from views and then from timestamps. Views start anew in each epoch and repeat after a second restore,
timestamps can be ahead, and neither tells whether an old block lies below the fork or above it. That one gap also caused `bugs/later-abandoned-block-stops-network.md` and `bugs/missed-recovery-never-catches-up.md`.

## Fix

There are two questions, and each now has one rule.

- **Do two blocks share a branch?** Each block certifies the recoveries before it: the last height that each kept, and 8 bytes of the next proposal's digest.
  The sequencer derives an entry from the chain alone, when a proposal's parent view is a recovery view. Wipes, changes and pruning cannot lose the list.
- **Which branch is current?** The one that f + 1 members report. No rule on the blocks alone can work, because two restores of one backup yield branches that are symmetric.
  A validator ignores blocks of another branch, does not count their holders toward readiness, and exits if f + 1 members hold them. `bugs/returning-validator-and-replay-stop-network.md` has since restricted that exit.

An observer asks its sources for their branch at its start, and whenever its log stops growing. It takes that of more than f sources that are a majority of the answers, leaves a source of another branch,
and exits if its own blocks are abandoned. The first version asked only during a stall. In a run on real processes, an observer whose log ended below the fork then followed the returning validator.

## Options

| Option | Why not |
|---|---|
| The list in each vote log, confirmed by f + 1 peers | Wipes lose it, and observers and archives never get it. |
| A new header field | Released verifiers would refuse later receipts. |
| The branch with more recoveries, or the later one, wins | A second restore can have fewer recoveries, and clocks can be wrong. |

The list follows the early ranges in `lane_indexes`, as ranges that start at height 0. Release 0.3.0 skips those.

## Cost

Each later block is 64 bytes larger, and 24 more for each recovery. `DurableHeader` now carries the lane indexes, 8 bytes for each validator.
The list holds 16 recoveries. Beyond that the oldest branches merge, and a log that ends in one of them counts as abandoned.
With more than 252 validators, a full list beside full early ranges would exceed the limit of 0.3.0's Rust client on lane indexes.

A recovery under release 0.3.0 left no entry. Clients got such a survey later, in `bugs/follower-takes-abandoned-blocks.md`.

## Test

`holder_of_an_abandoned_branch_never_jumps_to_the_current_one` and `repair_stores_no_block_of_an_abandoned_branch` in `crates/morrow-core/tests/scripted/recovery.rs`,
`observer_with_abandoned_blocks_stores_no_other_branch_and_exits` in `crates/morrow/tests/node/branches.rs`, and the unit tests of `crates/morrow-types/src/branch.rs`.
