# With read-only key directories, restored data forked the log

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A quorum started on backups whose `votes.log` was a hard link. Two receipts of different transfers verified for one sequence number.

## Cause

`DirectoryGuard::renew_id` only logged a failure. The key directory then had no id, and an absent id accepts any data directory.

## Fix

That of [the same fault in one validator](read-only-key-directory-votes-twice.md).

## Test

`read_only_key_directory_needs_an_id_directory_to_vote_or_upgrade` and `votes_are_withheld_while_the_id_directory_is_unavailable` in `crates/morrow/tests/node/startup.rs`. The first replaces a test that required such a validator to vote.
