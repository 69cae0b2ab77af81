# `approve` ignored a confirmation code that matched no card

A model that tested the [confirmation codes](slow-dealer-discloses-key.md#the-forged-card) found it before the release. A member's key files leaked, and it sent the others the code of its new identity.
The thief substituted a card with the leaked identity and its own admin key, and every member approved that.

## Cause

Either current key of a member spared its card the code, and a code without a card was ignored. The code also covered only the identity key.

## Fix

Only the current admin key spares a card the code. `approve` refuses a code that matches no card. The code covers both keys, the member id and the name.

## Cost and limits

A member that replaces a separate admin key must send its code. If the admin key has leaked too, only the owner's code reveals the substitution, so approvers must pass it.

## Test

`card_with_a_leaked_identity_key_is_not_approved`.
