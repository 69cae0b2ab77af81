# SIGHUP killed a validator that was loading its keys

A model that tested limits and access control found it in release 0.3.0. A reload during `unseal_command` ended the process, and
SIGTERM did not exit with 0.

## Cause

The signal handlers were installed after the keys were loaded.

## Fix and options

They are installed first, and the keys load on another thread. A stop takes effect at once, and a reload once the validator runs.
Ignoring the early SIGHUP would lose a change that was made after the configuration was read.

An observer still dies of SIGTERM while it opens its data. That is safe, and a handler would make the stop wait for the disk.

## Cost

None.

## Test

`signals_are_handled_while_keys_are_unsealed`.
