# After a short outage of its token, a gateway paid nothing until a restart

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The token was absent for 3 s. Every later payment got 503, and `/readyz` stayed 200. A start during the outage exited with 1.

## Cause

A failure only led to a new login, but SoftHSM lists its tokens when it is initialized.

## Fix

After a failed signature the module is finalized and initialized, at most once a second and while no other call runs. Each new session checks the key's origin and its public key. A start retries an absent token for 15 s, and then exits with 75. A refused PIN is never retried.

## Test

`gateway_is_unready_during_an_outage_of_its_token_and_then_pays_again` in `crates/morrow/tests/node/gateway/keys.rs`.
