# Slow blocks raised a warning about the clock

Found by a model that tested the operator's tools.

## How it showed

Four validators shared one clock, and each sync took 350 ms. All set `morrow_clock_skewed` and told their operators to check the time source.

## Cause

The monitor compared a block's timestamp with the wall clock when the block became durable, and allowed 10 delay bounds for that.
The least of eight samples hides one slow block, but not a network in which every block is slow. The second sync of each vote made that more likely.

## Fix

A clock counts as ahead only if it already was when the proposal arrived, which does not depend on votes or on storing the block.
It still counts as behind by the sample at durability, because a hostile leader could send a proposal early and so lower the other one.

The entry into the view was rejected as the moment of the sample: it precedes the proposal by up to a block interval, and would hide that much skew.

## Cost

None. A proposal that itself takes over 10 delay bounds to arrive, eight times in a row, still raises the warning.

## Test

`slow_blocks_are_not_reported_as_skew`.
