# Payments kept the default timeout of genesis

A model that tested the clients and connectors found it. Release 0.3.0 has it too.

## How it showed

After a change to 60 s blocks, a payment near the end of its key's slot got 504 after 61 s. With `--timeout 600` it was paid after 72 to 77 s.

## Cause

[The clients' timeouts](clients-keep-genesis-timeouts.md) follow the epoch, but `Payer` and the gateway each computed their own default once.

## Fix

`Payer` derives the default from the latest verified epoch, and the gateway uses the payer's. A payment whose timeout elapses computes it again, because the client may have learned of the change only after the payment began.

## Cost

After a change to faster blocks, a payment that is already waiting keeps the longer timeout.

## Test

`default_timeout_follows_the_latest_epoch` in `crates/morrow/tests/node/payments/single.rs`.
