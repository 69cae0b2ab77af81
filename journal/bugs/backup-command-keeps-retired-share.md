# The latest backup of `backup_command` always held the retired share

Found by a model that tested release 0.5.0 on real processes.

## How it showed

After a refresh, all four members' latest backups had their retired shares, with which a receipt was forged.

## Cause

The command ran only before the handover, when the directory has both shares.

## Fix

The validator records which secret files its last successful backup had, and runs the command whenever a share was added or a secret erased since. It waits while the current share does not load, because the command may overwrite the only backup.

## Options

A directory with only the next share would be no complete backup if the change were abandoned.

## Cost

The command runs at least twice for each change, and once after the upgrade.

## Test

`backup_is_repeated_once_the_retired_share_is_erased` in `crates/morrow/tests/node/reconfigure/backups.rs`.
