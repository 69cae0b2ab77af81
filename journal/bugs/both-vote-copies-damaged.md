# A power cut and damage to both copies made a validator forget its last vote

Found by a model that read the journal and the history of the tests.

## How it showed

The start took the damaged vote for a torn write. Release 0.4.0 had detected that, and 0.5.0 had turned its test into an expected failure.

## Cause

The watermark that covers a vote becomes durable one sync later, and the [second sync was removed](../one-sync-per-vote.md) for latency.

## Fix

A second sync precedes each vote again, and cannot be turned off. It records the serial in the id directory, which detects restores too. See [the vote serial](../vote-serial.md) for the options and the cost.

## Test

`damage_to_both_copies_of_the_last_vote_in_a_power_cut_is_lost_state` in `crates/morrow-storage/tests/storage/votes.rs` replaces the expected failure.
