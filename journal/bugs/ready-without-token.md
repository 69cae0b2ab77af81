# A gateway whose HSM could not sign stayed ready

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Every payment got 503 for 20 s. `/readyz`, the documented metrics and the log showed nothing.

## Cause

Readiness never considered the signer, and a failed call counted no payment.

## Fix

A failed signature is logged, and makes the gateway unready until one succeeds. The readiness check starts a test signature every second during a failure, and after 10 s without a signature. The payments of a failed call count as unknown.

## Cost

An idle gateway requests one signature every 10 s.

## Test

`gateway_is_unready_during_an_outage_of_its_token_and_then_pays_again` in `crates/morrow/tests/node/gateway/keys.rs`.
