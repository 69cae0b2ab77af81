# The restore of older keys overwrote the latest backup

A model noted the lead while it read the backups, and a test on real processes confirmed it. A validator starts with the keys and data from before a change of shares, as after the restore of a machine.
Within a second it ran `backup_command`, which replaced the only copy of its current share with a retired one.

**Cause.** Each backup precedes its own record, so restored keys always look as if their backup were due. The guard asked only for the share of the validator's own epoch, which was as old as its keys.

**Fix.** That run waits until the validator has caught up in that epoch. It learns a later epoch first, and then lacks the share. A removed member does not wait.

Comparing the epochs of the record and of the shares was no option, because the record is restored too.

**Cost.** A backup that no change waits for is not made while the network has no quorum. A restore during a change that has not activated can still replace the backup of the next share.

**Test.** `restored_older_keys_do_not_replace_the_latest_backup`.
