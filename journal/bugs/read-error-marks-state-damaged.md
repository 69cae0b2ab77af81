# One failed read made an intact state file unusable

Found by a model that tested release 0.5.0 on real processes.

## How it showed

One `pread` returned `EIO` under a gateway. Every later command said that the file was damaged, and advised to discard it.

## Cause

A running SQLite statement reports `EIO` as `SQLITE_CORRUPT`. `classify_error` took that, and any `SQLITE_ERROR`, for proof, and the transaction stored the permanent mark.

## Fix

Those errors fail only their own transaction. The mark is stored only for contents that were read and are wrong. Real corruption fails every later read of the same page, and every answer still has its checksum.

## Options

A second read on a new connection proves nothing, because a storage outage outlasts it. A mark that 0.5.0 has stored stays, since it does not record its cause.

## Test

`read_error_does_not_refuse_the_file_permanently` in `crates/morrow-payments/src/state_file/tests/damage.rs`.
