# A slow block was never read

## How it showed

A model that tested payments and the gateway found it. With one listed validator, a block that took 8 s on the link kept `submit` at height 0.

## Cause

The download was dropped every 10 s, with its partial block, in order to try a listing.

## Fix

That deadline applies between blocks. Listings are tried beside a slow block, which is dropped only if one works or another process has moved the
cursor.

## Options

Waiting for the block alone would let a stalled stream hold a client whose listings work again.

## Test

`block_that_takes_longer_than_a_round_of_downloads_is_read`. It fails against the binary of release 0.3.0.
