# A validator voted for two proposals after `cp` had restored its vote log

Found by a model that tested release 0.5.0 on real processes.

## How it showed

After a crash, `cp` overwrote `votes.log` with a backup of the same run. The validator started no recovery, and voted for a second proposal in one view.

## Cause

An overwrite keeps the creation time by which a copy was recognized, and the directory id is in another file.

## Fix

The log holds the serial of its last vote, which the id directory records too. See [the vote serial](../vote-serial.md) for the options and the cost.

## Test

`vote_log_that_is_overwritten_with_a_recent_backup_is_lost_state` in `crates/morrow/tests/node/startup.rs`.
