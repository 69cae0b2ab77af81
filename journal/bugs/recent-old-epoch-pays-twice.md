# A removed member confirmed a false listing just after a change

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

For 3 s after a removal, the removed member and one hostile member could hide a key's payments from a restored state file, which paid them again.

## Cause

The source's own last header of the ended epoch was still recent, and so counted as proof of the current epoch.

## Fix

Each page needs a [proof of the epoch](short-list-false-expiry.md) that starts after its counts have arrived. No header and no earlier proof replaces it.

## Cost

A gateway asks every listed node for its status once for each page, which is about once for each block.

## Test

`departed_member_confirms_no_expiry` and `claims_under_an_earlier_epoch_do_not_confirm_an_expiry` in `crates/morrow-client/tests/client/membership.rs` cover `confirm_claim`, which listings share with lookups.
