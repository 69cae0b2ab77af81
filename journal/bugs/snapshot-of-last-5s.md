# Recent snapshots of the data directories forked the log

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A quorum crashed, and its data volumes were rolled back by 0.2 s. The network resumed, and two receipts of different transfers verified for one sequence number.

## Cause

The directory id was renewed every 5 s, whatever the validator had signed meanwhile.

## Fix

No vote leaves before its serial is synced to the id directory, and a log below that serial is lost state. See [the vote serial](../vote-serial.md) for the options and the cost.

## Test

`snapshot_from_before_the_last_vote_is_lost_state` and `power_cuts_during_votes_lose_no_state_and_hide_no_snapshot` in `crates/morrow-storage/tests/storage/directory_id.rs`.
