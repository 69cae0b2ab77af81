# False pruning claims kept an observer from honest sources

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

Three hostile sources at the head of a list of ten stalled, and reported their latest block as their first. The observer skipped ahead every 10 s, and a ledger behind it fell 77 blocks behind.

## Cause

One claim sufficed after 10 s without a block, which was before the follower reached an honest source. Each skip then restarted the list.

## Fix

The follower [reaches an honest source](follower-waits-at-each-node.md) soon after one stall timeout. While it has not failed, the observer skips only if over a third of its sources lack the block.

## Cost

If only a few sources have pruned a block and the others stay silent, the observer waits for them.

## Test

`test_one_claim_of_pruning_does_not_end_the_wait_for_other_sources` in `python/tests/test_observer.py`.
