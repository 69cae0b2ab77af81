# A proposer could replace the admin keys in honest cards

A model that tested the ceremony and changes of members found it in release 0.3.0.
One member of four put its own admin keys into two cards. The victims' commands all succeeded, and that member then activated a change alone.

## Cause

Only the admin key signed a card's `admin_key`, `member`, `sharing` and `is_spare`. Whoever replaced that key could sign again, and the member recognized its card by the other keys.

## Fix

A card has an `identity_signature` over all its fields. `propose`, `approve` and a dealing `step` refuse a change in which a member's keys differ from its current ones, unless
a fresh card has them and its identity key has signed it. This also refuses new keys for an absent member, and in a change without cards. A forger must now replace the identity key too,
and then the victim does not deal. Neither does a member that finds its card under another member's id.

| Option | Result |
|---|---|
| Store the whole card with its secret, and compare | Only the victim notices, and an approval on another machine does not. |
| A new card version, and refuse the old one | A late member could not read the channel of the latest resharing, and every spare card would be void. |
| **An optional signature that is required for new keys** | Chosen. Removing it causes a refusal. A card with unchanged keys needs none, because the member's own admin key has signed it. |

## Cost and limits

A card of an earlier release with a separate admin key must be written again if it changes either key. Earlier releases cannot read the new cards. Digests of changes are the same. Validators do not apply the rule, because they never see cards.

## Tests

`new_admin_key_needs_a_fresh_card_that_the_identity_key_has_signed` and `card_with_a_new_admin_key_is_refused_without_its_identity_signature`.
