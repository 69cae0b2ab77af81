# With read-only keys, no configuration worked for an upgrade by a change

Found by a model that tested the fix for read-only key directories on real processes.

## How it showed

The next binary's check required `id_directory`. The running release 0.4.1 then refused the file, in `reconfigure ready` and at every restart.

## Cause

The only remedy was a setting, and both releases read one file until the handover.

## Fix

A directory or link `id-directory` beside the configuration file is the default. The error names it first. A dangling link is an error, and not an absent directory.

## Options

An environment variable of the unit would be missing in the operator's shell, where `morrow recover` runs.

## Test

`read_only_key_directory_needs_an_id_directory_to_vote_or_upgrade` in `crates/morrow/tests/node/startup.rs`.
