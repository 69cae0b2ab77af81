# `keygen --pkcs11` printed an address that nobody could sign for

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The token's key was Ed448, which has the same PKCS#11 key type. A payment to the address was acknowledged, and none from it could be signed.

## Cause

The public key is the last 32 bytes of the point, and only a signature verifies it. Without `--genesis`, `keygen` made none.

## Fix

`keygen` signs twice and verifies before it writes or prints anything. That also covers a label that selects halves of two pairs.

## Test

`key_that_cannot_sign_gets_no_address_and_retires_no_key` in `crates/morrow/tests/node/gateway/keys.rs`.
