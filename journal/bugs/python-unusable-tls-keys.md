# Python failed silently with some TLS keys

Found by a model that tested the clients and connectors.
Ed25519 client keys and P-521 keys failed without a cause.

[`bugs/python-ed25519-server-key.md`](python-ed25519-server-key.md) has the cause, the fix and the tests.
