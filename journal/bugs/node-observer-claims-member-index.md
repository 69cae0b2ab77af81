# A `--node` observer confirmed a false `expired`

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

An observer reported the observer index at the start and index 1 afterwards. With one hostile member, it made `morrow receipt` deny a paid transfer.

## Cause

The command listed an observer under the lowest unused member index.

## Fix

[Signatures](claimed-index-false-expiry.md) attribute claims, and no index does.

## Cost

None beyond theirs.

## Test

`signature_of_another_key_or_transfer_confirms_no_expiry` in `crates/morrow-client/tests/client/membership.rs`.
