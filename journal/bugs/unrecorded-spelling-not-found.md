# A spelling was sent without a record

## How it showed

A model that tested the clients and connectors found it. `INV-A` was sent under the id of the pending `inv-a`, and the gateway was killed. After `--skip-pruned` it got 404, and after `--assume-unpaid inv-a` it was paid again.

## Cause

One id has one row, so only the log knew of the second spelling.

## Fix

The summary records each such spelling before it is sent. It is pending or unknown together with the row, and takes the row when that attempt is forgotten. Release 0.3.0 kept no such record,
so a lookup of any spelling of a skipped attempt fails.

Waiting for the first attempt instead would block the second spelling until the slot ends, if nobody repeats the first.

## Cost

Each commit rewrites these records until their slot ends.

## Test

`spelling_that_shares_an_id_stays_unknown_after_its_blocks_are_skipped` in `morrow-payments`.
