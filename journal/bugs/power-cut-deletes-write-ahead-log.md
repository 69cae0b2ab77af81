# After a power cut on XFS, a start deleted the write-ahead log of a state file

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The payer lost power within 30 s of a start. The next start dropped every transaction since the last checkpoint, and a rewritten file of 20,000 rows was paid again.

## Cause

`confirm_stamp` overwrote the first stamp of the lock file and truncated it, without a sync. XFS kept the truncation without the data, so the file listed only the previous stamp.

## Fix

`write_stamps` syncs between the write and the truncation. A log that looks foreign is renamed instead of deleted.

## Options

A sync after both leaves the same window, only shorter.

## Cost

Three more syncs when a process opens a state file that no other uses.

## Test

`lock_file_is_synced_before_it_is_truncated` in `crates/morrow/tests/node/durability.rs`.
