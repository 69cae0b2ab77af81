# The only copy of a current identity key was erased

A model that tested the ceremony and changes of members found it in release 0.3.0.
A member missed one resharing, replaced its identity in the second with its validator down, and missed the third. Its validator kept the replaced key and erased the current one.

## Cause

`retained-identity.key` was written only if none was loaded.

## Fix

The erasure compares the file on the disk with the identity that the epoch lists, and replaces it atomically. If no loaded file has that identity and some file does not load, it erases nothing.

The same loss existed for a member that was skipped before `finish`, whose new identity was only in a card's secret. The validator now reads identity keys from cards too.
If no file has the listed key, it still retains its latest one, because that file also holds the member id, without which it cannot start.

## Cost and limits

The validator and each `reconfigure` command unseal every unfinished card.

## Tests

`retained_identity_is_replaced_by_the_current_one` and `identity_that_only_a_card_holds_is_retained`.
