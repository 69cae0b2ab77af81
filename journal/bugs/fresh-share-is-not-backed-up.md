# `backup_command` never ran for the fresh key of a generation

Found by a model that tested release 0.5.0 on real processes.

## How it showed

After an offline ceremony and the generation, every automatic backup held only the lost key.

## Cause

Only a ceremony of the validator's own process ran the command.

## Fix

The validator [compares the key directory with its last backup](backup-command-keeps-retired-share.md), whoever has stored the share. Without a command, it warns when the shares change.

## Options

Running it in `reconfigure finish` would use the operator's environment instead of the unit's. So a change in files and a generation still do not wait for the backup.

## Test

`failed_backup_of_a_share_from_a_change_in_files_is_repeated_after_a_restart` in `crates/morrow/tests/node/reconfigure/backups.rs`.
