# An unused, expired certificate made a validator unready

A model that tried public bug reports of other systems found it in release 0.3.0. With an expired cross-signature in the chain,
clients connected and paid, but `/readyz`, `/safez` and `--check` failed.

## Cause

The chain counted as its worst certificate, although a client stops at its trust anchor.

## Fix and options

Only the server's own certificate decides readiness, in validators, observers and gateways. Ignoring only the last certificate
would not do: without the clients' anchors, a cross-signature looks like any intermediate.

## Cost

An expired intermediate that clients do need no longer fails `--check`, and [fails `/readyz`](expired-issuer-reports-ready.md) only once a client has refused it. The expiry metric and the warning still
follow the worst certificate.

## Test

`expired_cross_certificate_is_only_a_warning`.
