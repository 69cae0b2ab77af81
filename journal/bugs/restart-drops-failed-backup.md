# A restart made a skipped member forget that its new share had no backup

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The backup volume was down during a change. After its repair and a restart, the command never ran.

## Cause

That a backup was due was only in memory.

## Fix

The validator records which secret files its last successful backup had, and runs the command whenever a share was added or a secret erased since. It waits while the current share does not load, because the command may overwrite the only backup.

## Test

`failed_backup_of_a_share_from_a_change_in_files_is_repeated_after_a_restart` in `crates/morrow/tests/node/reconfigure/backups.rs`.
