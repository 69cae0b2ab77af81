# An empty last column `account` let `1,250` pay 1

Found by a model that read the checks of payment files.

## How it showed

By reading: under the header `…,amount,memo,account`, the row `…,1,250,` has the right number of cells, and pays 1 with the memo 250.

## Cause

A row that lacks its last cell was suspected only if the last column was `memo`.

## Fix

An empty last `account` is suspected too.

## Test

`amount_with_a_comma_is_refused` in `crates/morrow/tests/node/payments/files.rs`.
