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

## An id directory that is emptied at each start

The first fix only warned of it, because a key backup from before the first vote looks the same. But both ids precede the first vote serial, so a log with a serial beside no id shows that the id directory has lost its record.
That log now counts as lost. An old id in the key directory is not inherited then, or it would hide every emptying.

| Option | Why not |
|---|---|
| Mark the log as lost on the disk | After a shared power cut, more than f id volumes can be mounted late. The network would then need a generation. |
| Refuse to start | One validator with a restored key backup would need an operator, although it can recover by itself. |
| **Ignore the vote floor in memory, and void it on the disk before the first new floor or vote** | Chosen. A prepared member and the steps of `morrow recover` void it at once, because its nonce would outlive the floor. |

Models that tested this found two faults. The machine writes an empty floor when it starts without one, which voided the log at once, and the first test passed only by a race. That record is now dropped until the log is voided.
A member that had lost its whole key directory could neither recover without a share, nor prepare for the change that gives it one. Storing the share of an epoch that has not begun now adopts the data directory's id, because no earlier vote can be repeated with it.

A restore of such a key backup now costs one recovery. If more than f do that together, their operators delete `directory-id` in the data directories, or start a generation.
A log without a serial, which 0.5.0 wrote beside read-only keys, is still accepted. So is an id directory that returns with an old record, which is a restore of both directories.

## Test

`read_only_key_directory_needs_an_id_directory_to_vote_or_upgrade` and `votes_are_withheld_while_the_id_directory_is_unavailable` in `crates/morrow/tests/node/startup.rs`. The first replaces a test that required such a validator to vote. `restored_data_directory_is_lost_state_with_an_emptied_id_directory` and `id_directory_that_is_mounted_after_a_start_leaves_the_vote_log_intact` cover the emptied directory.
