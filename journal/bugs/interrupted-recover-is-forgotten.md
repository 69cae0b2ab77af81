# An interrupted `--recover` was forgotten

Found by a model that tested the operator's procedures, on release 0.3.0.

## How it showed

A start with `--recover` was stopped while it rebuilt the manifest. The next start had no flag, and voted from the old vote log with floor 0.

## Cause

The state machine recorded the loss, and it starts only after the keys are loaded, the ports are bound and storage is open.

## Fix

The command syncs the empty file `votes.lost` as soon as it knows the data directory. While that file exists, the vote log yields no floor.
It is removed after the log has been rewritten without one.

## Options

- Ignoring signals during the start does nothing for a crash, a port in use or a failed unseal command.
- Deleting `votes.log` would also lose its certificates and proposals, which may be the last copies.

## Cost

Two syncs at such a start. A start with the flag that fails now also makes the validator recover.

## Test

`recover_flag_outlasts_a_start_that_fails` in `crates/morrow/tests/node/faults.rs`.
