# The Python client did not name an unusable TLS key

A model that tested the clients and connectors found it for Ed25519 server keys in release 0.3.0, and another for Ed25519 client keys and for P-521 keys on either side.

## How it showed

The Rust client paid. The Python client waited for its timeout, and returned `Unknown` with a handshake failure. With P-256, P-384 and RSA keys both worked.

## Cause

Judging by the alerts, grpcio does not offer those signature algorithms.

## Fix

Such keys remain unusable, and the error now says so. `Client` raises at once if the certificates show one for every node. One such node is not enough, or a single member could disable every client that lists it. An authority's certificate does not show the server's key, so a handshake failure also names the supported types.

Refusing such keys in the validator would stop deployments that work with Rust clients and gateways. `grpc.ssl_channel_credentials` takes no list of signature algorithms, so using them needs a second TLS stack and a local relay inside the client. That was not built.

## Cost

A validator that serves Python clients needs a supported key type. A build of grpcio with another TLS library is refused too, even if it could use the key.

## Test

`python/tests/test_tls_keys.py` tries five key types on each side. It replaces the expected failure `test_known_issue_server_key_of_type_ed25519_is_usable`.
