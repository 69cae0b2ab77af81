# A slow block was discarded at every listed node

A model that tested networks of 31 to 150 validators found it in release 0.3.0.

## How it showed

With 31 nodes, a block of 4.6 MB that needed 6 s took 132 s and 102 MB. The observer gave up after 120 s.

## Cause

A stall discarded the partial block although chunks were arriving, and the timeout doubled only after every node had stalled. The observer limited the time for a whole block.

## Fix

An overdue stream stays open while [others race it](follower-waits-at-each-node.md), and is replaced only by one that delivers over twice as fast. After each contest that it survives, it has the link to itself for twice as long. The observer's limit now counts time without any data.

Resetting the timeout at each chunk would let one source drip a block for hours. Keeping the stream that has the most bytes would favor one that sends 99% of a false block and stops, because only a whole block can be verified.

## Cost

Challengers take a share of a slow link during contests, and each holds up to 8 MiB.

## Test

`slow_block_is_not_restarted_at_each_validator` and `follower_leaves_a_validator_that_is_slow_inside_a_block` in `crates/morrow-client/tests/client/connections.rs`, and `test_slow_block_is_completed_on_its_first_stream` in Python.
