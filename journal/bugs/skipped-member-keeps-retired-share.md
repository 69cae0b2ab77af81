# A skipped member with a new identity kept its retired share

A model that tested the ceremony and changes of members found it in release 0.3.0.
A member passed `card --new-identity` and was skipped before `finish`. 20 s after the handover it still had `validator.key`, and `morrow_retired_keys` was 0.

## Cause

Its peers refused its old identity, and its new one was only in a card. So it never saw the block that starts the erasure, and only an erasure set the metric.

## Fix

The validator also connects with the identity keys of its cards, so it follows the new epoch and erases the share. The metric is 1 whenever a known handover has retired a loaded share.

Admitting the replaced identity for 50Δ, like a departed member's, was rejected. An identity is often replaced because it has leaked, and it would take the real member's connection.

## Cost and limits

The metric is briefly 1 at every resharing, so its alert waits one minute.

## Tests

`skipped_member_keeps_its_new_identity_and_gets_its_share_beside_a_pending_one` and `share_is_reported_between_the_handover_and_its_erasure`.
