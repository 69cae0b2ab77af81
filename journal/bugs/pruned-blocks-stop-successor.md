# Pruned blocks stopped a successor, and the advised flag did not help

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A master key that had replaced another was unused for longer than the retention. The error named `--skip-pruned` for the predecessor, and `reconcile` with that flag failed with the same advice.

## Cause

The flags of `reconcile` applied only to the key's own state file.

## Fix

Each applies to every state file of the chain whose condition matches its value. One skip also covers each predecessor that has read the log up to its cutover.

## Options

Skipping those without a confirmation would hide the payments of an [outdated copy](old-release-pays-past-cutover.md).

## Test

`skip_of_pruned_blocks_applies_to_a_predecessor`.
