# A restored share of genesis stayed once its wrapping key was destroyed

A model found it before the release, when it ran the case `lost_keys` of `scripts/check-procedures`. A member destroyed the wrapping key `share-0`, and later restored its key backup.
The validator never erased the restored `key_file`, and ran `unseal_command` every 2 s.

## Cause

Since [an earlier fix](other-network-share-erased.md), `key_file` must load before it is erased, because it could hold another network's share.

## Fix

`card` and `finish` record the digest of a sealed `key_file` that holds the share of genesis, so the backups after them have that record. A file with a recorded digest is erased without unsealing.

The label `share-0` in the file's first line would not do, because every network uses it.

## Cost and limits

One empty file. The operator must still delete a file that has no record.

## Test

`marked_share_of_genesis_is_erased_without_its_wrapping_key`.
