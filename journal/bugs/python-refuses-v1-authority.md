# Python refused an authority without extensions

Found by a model that tested the [check of key types](python-unusable-tls-keys.md). No release had this bug.

## How it showed

`Client` refused an authority with a P-521 key, although the server's and the client's keys were P-256, and grpcio can use such a chain.

## Cause

The check took every root without `CA:TRUE` for a pinned server certificate. `openssl x509 -req -signkey` makes an authority with no extensions at all.

## Fix

A root counts as pinned only if it also has a `subjectAltName`. If that misses a pinned certificate, the failed handshake still names the key types. There is no cost.

## Test

`test_authority_without_extensions_is_not_taken_for_a_pinned_certificate`.
