# A schema change by another program cost a state file its write-ahead log

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Litestream added its tables, or `VACUUM` ran, beside a gateway. Commands were then refused with "it was replaced", and after a kill the next start deleted the log with its receipts.

## Cause

The stamp that ties a log to its database is SQLite's schema version, which every such statement increments.

## Fix

A schema version up to 65,535 above a listed stamp is that stamp. A `VACUUM INTO` backup also has the next version, and is recognized by its rollback mode. A log that still looks foreign is renamed with a warning, and never deleted.

## Options

Another header field would survive `VACUUM`, but a backup would have it too, and 0.5.0 would not know it.

## Cost

One of 32,768 backups of another run matches the stamp by chance. That matters only if the restore leaves the log of a killed process in place, and the checksums still apply.

## Test

`schema_change_by_another_program_loses_no_payment`, `log_does_not_apply_to_a_backup_of_the_same_run` and `log_of_a_killed_process_applies_only_to_its_own_file` in `crates/morrow-payments/src/state_file/tests/restores.rs`.
