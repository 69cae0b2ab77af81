# `submit` waited without limit for an HSM that did not answer

Found by a model that tested release 0.5.0 on real processes.

## How it showed

`submit --timeout 3` had printed nothing after 45 s.

## Cause

Logins and signatures were blocking calls outside every timeout.

## Fix

Each call runs on a worker thread, and its caller waits for 15 s, or for the `--timeout` of `submit`. Once every worker is stuck, further calls fail at once instead of queueing.

## Cost

One more thread switch for each signature. The timeout applies to each call, so a token that stalls late can extend a command by one timeout.

## Test

`stalled_token_fails_a_payment_at_its_timeout` in `crates/morrow/tests/node/gateway/keys.rs`.
