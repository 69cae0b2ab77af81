# With a full key volume, a restarted validator never voted

Found by a model that tested the fix for read-only key directories on real processes.

## How it showed

The validator kept voting, and `--check` and `/safez` succeeded. After a restart it withheld every vote.

## Cause

A run's first vote waits for a new directory id, whose file is replaced and so needs space.

## Fix

On a full volume the id is overwritten in place, like the serial. The first start of this release must still create the serial, so `--check` and `--check-protocol` fail on a full volume.

## Options

Overwriting always would risk a torn id at every power cut.

## Test

`first_vote_of_a_run_needs_no_space_in_the_id_directory` in `crates/morrow/tests/node/startup.rs`, and `full_key_volume_prevents_no_renewal_in_place_and_no_vote` in `crates/morrow-storage/tests/storage/directory_id.rs`.
