# A follower waited 4 s at each useless node

A model that tested networks of 31 to 150 validators found it in release 0.3.0.

## How it showed

With the first 49 of 150 listed validators cut off from their peers, `morrow follow` printed nothing for 197 s.

## Cause

Each source got a whole stall timeout, in the order of the list.

## Fix

Once a block is overdue, `StreamRace` opens streams at other sources in random order: 1, 2, 4 and then 8 at a time, for an eighth of the stall timeout each. The first complete block wins. The Python follower has the same rules.

Shuffling alone would still cost a timeout for each unlucky draw. Opening all streams at once would make every follower hold 150 connections during an outage, and then receive the first block 150 times.

A follower also no longer waits for ever at one silent source when f + 1 others say that the block is pruned. It fails after its `unavailable_timeout`.

## Cost

During an outage, each follower opens three connections per stall timeout instead of one.

## Test

`isolated_validators_do_not_delay_the_follower_in_series` and `silent_validator_does_not_hide_that_a_block_is_pruned` in `crates/morrow-client/tests/client/connections.rs`, and `test_silent_sources_are_tried_together` in Python.
