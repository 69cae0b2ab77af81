# A validator with an expired issuer was ready

Found by a model that tested the fixes of certificates on real processes.
A reload installed a chain whose intermediate had expired. No client could connect, but `/readyz` and `/safez` succeeded. Release 0.3.0 failed both.

## Cause

The fix of [the expired cross certificate](bug-expired-cross-certificate.md) checks only the server's own certificate.

## Fix

A reload refuses any new certificate that is outside its validity period. **An issuer that expires in place stays open:** it gives a warning and an alert, but
readiness holds. A server cannot know which certificates its clients trust, so one of the two bugs remains under any rule.

## Tests

`reload_refuses_a_new_expired_issuer`. `known_issue_expired_issuer_does_not_end_readiness` is expected to fail.
