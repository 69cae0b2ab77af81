# A power cut soon after the installation destroyed the only copy of a share

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Four founders followed the manual, acknowledged a payment, and lost power 10 s later. Every `validator.key` was empty.

## Cause

Between file systems, `mv` deletes its source without a sync, and the validator never synced the files that it loaded.

## Fix

The manual copies, syncs and then deletes. Each start also syncs the key files, the configuration, genesis and the directories that lead to them before it votes, which covers moves and restores.

## Options

`syncfs` at each start would wait for every other writer of the volume.

## Test

`start_syncs_the_installed_files_before_it_votes` in `crates/morrow/tests/node/startup.rs`.
