# The proxies' set-up opened the API to anyone

A model that tested the operator's manual found it. The proxies spoke plaintext to the validator, so the bank had to remove `api.tls`. The manual also said to forward other members as plain TCP, and a stranger then read every transfer.

**Fix.** Both proxies connect with TLS and a client certificate, and verify the validator. The step with `api.allowed_user_ids` is gone. The trusted certificates stay in one file, and the name separates the validator from the gateways.

**Tests.** Every test in `test_proxies.py` now runs against a validator with `api.tls`.
