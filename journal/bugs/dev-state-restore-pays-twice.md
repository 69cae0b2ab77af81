# A restored unused state file paid again on a second development network

Found by a model that read the journal of release 0.5.0.

## How it showed

A backup from before a key's first use names no network, and a development network needs no flag. After a restore of that file, another development network accepted it.

## Cause

The [earlier marker](../one-time-overrides.md#the-network-marker) had been deleted.

## Fix

Before the first commit that names a network, the state file writes that network to `KEY.state.network`. An unused file beside it gets that network, and needs `--switch-network` like the original.

## What remains

A copy of the whole directory from before the first use has the same bytes as a new key. Only `keygen --genesis` protects that. Requiring it would break every script that creates a key for a development network, and production networks already do.

## Test

`restored_backup_from_before_the_first_use_is_refused_on_another_network`.
