# After a kill, a pending payment was reported as RJCT and then paid

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A gateway sent a payment to a validator that then paused. It was killed, and restarted with a lower `--max-amount`. The Java example got `invalid_request` and `not_found`, and wrote `RJCT`. The validator resumed, and the payment was ordered.

## Cause

The attempt was only in the gateway's memory. The example also took `not_found` for final, although a transfer can be ordered until its slot ends.

## Fix

The [attempt log](../attempt-log.md) keeps the attempt, so the repeat is sent again despite the new limit. A restored state file still lacks attempts, so `not_found` now names the end of the slot, and the example says `RJCT` only after a `not_found` from a later one.

## Options

Answering every lookup with 503 for a slot after a kill would make a proxy take the gateway out of service.

## Cost

A rejection by a gateway's limits takes up to one slot, by default five and a half minutes, and delays the whole report.

## Test

The simulation checks that a new process with a stricter policy refuses no pending payment, which its weakening `NoAttemptLog` fails. `test_refusal_is_a_rejection_only_if_every_gateway_lacks_the_payment_after_the_slot` covers the example.
