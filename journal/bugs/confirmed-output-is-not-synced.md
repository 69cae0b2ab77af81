# A power cut emptied a card and a pacs.002 report that were reported as written

Found by a model that tested release 0.5.0 on real processes.

## How it showed

On XFS, both had 0 bytes after a cut 7 s later.

## Cause

Neither `reconfigure card` nor the Java example synced its output.

## Fix

Both sync the file and its directory before they report success. So do `--write-message` and `member export`.

## Test

`receipts_archives_and_the_state_file_are_durable` in `crates/morrow/tests/node/durability.rs` covers the card. No test of the project observes the syncs of the Java example.
