# One `submit --id` with a key in an HSM stopped all of that key's payments

Found by a model that tested keys in an HSM on real processes.

## How it showed

The command succeeded, and every later payment by reference was refused until `reconcile --ignore-unknown-ids`.

## Cause

An id that the token does not derive may come from a replica with other nonces, so it blocks the key. The command created such an id itself.

## Fix

`submit --id` refuses a key in a token before it signs, as it refuses a master key.

## Options

Recording the id in the state file would not reach the other copies of the key.

## Cost

A program that used `--id` with a token must use references.

## Test

`token_stops_at_a_transfer_whose_id_it_does_not_derive` in `crates/morrow/tests/node/gateway/keys.rs`.
