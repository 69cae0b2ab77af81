# A silent validator withheld the receipts of a batch

A model that tested payments and the gateway found it in release 0.3.0.

## How it showed

With the preferred validator silent, a third of a repeated batch ended as `receipt_unavailable`.

## Cause

Every lookup asked the preferred validator alone for 3Δ, so the batch ran out of time.

## Fix

A validator that misses that delay, or fails, is asked last for 30 s or until it answers.

## Cost

For that time, lookups go to other banks' validators first.

## Test

`silent_preferred_validator_does_not_delay_every_lookup` in `crates/morrow-client/tests/client/connections.rs`.
