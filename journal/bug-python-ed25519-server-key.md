# The Python client cannot reach a server with an Ed25519 TLS key

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

The Rust client paid, and the Python client returned `Unknown` with a handshake failure. With a P-256 key both worked.

## Cause

Judging by the alert, grpcio does not offer Ed25519 signatures.

## Fix

This is open, and the guide names it. Refusing such keys in the validator would stop deployments that work with Rust clients and gateways.
`grpc.ssl_channel_credentials` takes no list of signature algorithms, so a fix needs a second TLS stack and a local relay inside the client. That was not built.

## Cost

A validator that serves Python clients needs another key type.

## Test

`test_known_issue_server_key_of_type_ed25519_is_usable` in `python/tests/test_observer.py` is expected to fail.
