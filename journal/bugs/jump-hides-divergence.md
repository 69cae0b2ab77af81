# A jump joined two branches

Found by a model that tested consensus, recovery and catch-up, on release 0.3.0.

## How it showed

A validator with abandoned blocks returned more than one duplicate window behind. It became ready, gave a receipt for an abandoned transfer, and answered `expired` for an acknowledged one.

## Cause

Only blocks that were fetched in order were compared with the tip. Neither the jump nor the backfill checked a link.

## Fix

- Before a jump over a long gap, the next block must extend the log.
- No jump crosses a recovery view, even if the next block is refused, because a peer on the same abandoned branch could supply that block.
- The window and the backfill follow the digests downward. A block with another digest counts as a refusal, and a chain that misses the old tip stops the validator.
- Those digests are kept in memory, so storage also compares each older block with its stored successor. That covers repairs and restarts. A mismatch stops the validator and stores nothing.

## Options

Verifying every header before the jump is exact, but takes time in proportion to the absence, and is impossible once peers have pruned the gap.

The first version removed a rejected download instead of restarting it. The block below then had no successor to wait for, and was stored unchecked. The backfill test caught that.

## Cost

One more round trip before a jump. Backfilled blocks are stored in order. A validator that missed a recovery catches up in order, and needs an empty data directory if peers have pruned the gap.

One case remains, by reasoning. If peers have pruned the gap and the epoch has changed since the recovery, nothing shows that the old tip was abandoned.

The rule in `bugs/pruned-gap-hides-abandoned-blocks.md` has since replaced the refusal to jump, and closed the remaining case.

## Test

`holder_of_an_abandoned_branch_never_jumps_to_the_current_one`, `next_block_must_extend_the_log_before_a_jump`, `repair_stores_no_block_of_an_abandoned_branch` and `backfill_takes_no_block_of_an_abandoned_branch` in `crates/morrow-core/tests/scripted/recovery.rs`.
