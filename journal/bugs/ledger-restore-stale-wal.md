# A restored example ledger had wrong balances

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

The ledger was stopped with SIGTERM, and a backup was copied over its database. It resumed at the later height with 11 of 301 balances wrong, and no error.

## Cause

The `-wal` file survived, and SQLite applied it to the backup. The checkpoint row came from the log, and the other tables from the backup.

## Fix

The checkpoint row also holds the number of entries and a weighted sum of the balances. Both commands compare them with the tables, and refuse a mismatch. Each block must also continue the stored sequence numbers, which exposes a database that 0.3.0 had already mixed. SIGTERM now closes the database, and the guide has the restore steps.

A rollback journal was rejected: a kill during a commit leaves one, and it is applied to a backup just the same.

## Cost

A start reads all balances and counts the entries. The first start adds two columns and reads every entry once, and the 0.3.0 example cannot open the database afterwards.

## Test

`test_backup_beside_a_later_write_ahead_log_is_refused` and `test_database_without_summaries_is_upgraded` in `python/tests/test_ledger.py`.
