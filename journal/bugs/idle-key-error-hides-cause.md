# An idle key's error hid its cause

Found by a model that tested the fixes of payments and clients on real processes.
With pruned blocks and only f + 1 listed members, `submit` failed and suggested `--skip-pruned`, although a longer list was safe and sufficient.

## Cause

A listing now needs n - f members. Its error was dropped once the download of blocks had failed too.

## Fix

The message starts with the listing's error, and names the node list and the validators' release.

## Test

The test of pruned blocks in `crates/morrow/tests/node/payments/recovery.rs` checks that the message has the listing's error.
