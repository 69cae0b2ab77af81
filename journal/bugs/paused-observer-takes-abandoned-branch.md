# An observer that ran through a recovery took the abandoned branch

Found by a model that tested the fixes of recovery from lost state.

## How it showed

An observer was paused below the fork and resumed after the recovery. Its next source had missed the recovery and was cut off from its peers. The observer stored that source's blocks, reported a lost payment as acknowledged, and exited later.

## Cause

A follower kept the recoveries that were known at its creation. The sources were surveyed at the start and after 10 s without a block, and only the first result reached a follower. The repair of gaps did not wait for any survey.

## Fix

Every block from a source is compared with the latest survey before it is stored. Validators wait 30Δ before they vote for a recovery, so a survey is repeated first if it is older than that, and the block is either as old or the first one for as long.
If two block intervals are longer than 30Δ, they are the limit. The repair of a gap also starts with a recent survey.

## Options

- A survey for each new stream misses a stream that stays open, such as one from another observer.
- A periodic survey races with the first block after a pause, and fetches a chunk from every source although live blocks arrive.

## Cost

An observer that follows live blocks makes no further call. One that is behind surveys every 30Δ, and stores nothing meanwhile: up to 4 s if no majority answers. Not timed.
An observer that reached only holders of the abandoned branch still followed them. `bugs/follower-takes-abandoned-blocks.md` ended that, and moved the survey into the client.

## Test

`observer_that_was_paused_during_a_recovery_takes_no_abandoned_block` in `crates/morrow/tests/node/branches.rs`.
