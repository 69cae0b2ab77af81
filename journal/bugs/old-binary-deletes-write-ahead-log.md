# Release 0.4 deleted the write-ahead log of a converted state file

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A gateway of 0.5.0 was killed, and 0.4.1 ran once with its key. It refused the format, but none of 20 acknowledged payments was left in the file. After pruning, one was paid twice.

## Cause

Release 0.4 takes the application id `Mrrw` beside a lock file that is not empty for a replaced database, and deletes the log before it reads the version. 0.5.0 always left that state.

## Fix

Each first user writes the id `MrrW`, which 0.4 takes for an open file. If a reader keeps that id from reaching the header, the lock file lists no stamp for that run.

## Options

A third id would make 0.5.0 say "not a state file". A file that only 0.5.0 has opened stays exposed, because the fault is in a released binary.

## Test

`open_file_never_looks_replaced_to_release_0_4` in `crates/morrow-payments/src/state_file/tests/restores.rs`.
