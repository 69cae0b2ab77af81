# A card that 0.2.0 had used counted as unused

A model that tested the operator's tools and procedures found it in release 0.3.0.
After a resharing under 0.2.0, an upgrade and a cancellation, `cards/card-0.key` stayed and served a second change.

## Cause

Release 0.2.0 did not rename a used card.

## Fix

An ordinary card with that release's name now counts as possibly used. It serves only a change in which the member has already stepped, and any later epoch erases it, unless the member lacks its share.
`ceremonies/` cannot say which card a change used, because it holds only the roster's digest.

## Cost and limits

An unused card of 0.2.0 must be written again. Its spare cards still count as unused, because other members rely on them.

## Tests

`ordinary_cards_of_release_0_2_are_erased_by_any_change`.
