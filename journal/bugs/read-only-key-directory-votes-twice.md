# A validator with a read-only key directory voted for two proposals in one view

Found by a model that tested release 0.5.0 on real processes.

## How it showed

It started once without its data volume, recovered and voted. After a kill of all validators it started on the returned volume, and voted again in the same view.

## Cause

`DirectoryGuard::renew_id` only logged a failure. The key directory then had no id, and an absent id accepts any data directory.

## Fix

A start, `--check` and `morrow recover` refuse an id directory that is missing, not writable, inside the data directory, or in memory while the data is not. The new setting `id_directory` serves read-only keys, and inherits their records. The test writes nothing, so a volume that is mounted late stays intact. After a later failure, the vote log's thread retries, and no vote leaves meanwhile.

## Options

A setting that accepts the risk would keep the fault. Exiting after a later failure would need an operator for a passing fault.

## Cost

A validator with read-only keys needs `id_directory` before its upgrade.

## Open

An id directory that is on a disk, but is emptied at each start, only causes a warning. A snapshot or an earlier volume of the data then goes unnoticed, and the validator can vote twice. A copy of the files is still detected by its creation time.

## Test

`read_only_key_directory_needs_an_id_directory_to_vote_or_upgrade` and `votes_are_withheld_while_the_id_directory_is_unavailable` in `crates/morrow/tests/node/startup.rs`. The first replaces a test that required such a validator to vote. The expected failure `known_issue_restored_data_directory_is_lost_state_with_an_emptied_id_directory` shows what stays open.
