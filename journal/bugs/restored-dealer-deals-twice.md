# A restored member dealt twice, and was named as a cheater

A model that followed other models' unproven leads found it in release 0.3.0.
A member dealt, restored its backup, and stepped on the whole channel. The channel then lost its dealing, and its next step signed another.

## Cause

In a resharing a member has one index as a recipient and another as a dealer. `step` adopted only the messages of the first, and a departing member has only the second.

## Fix

Opening a resharing adopts the messages of the dealer's index too, whether or not the member has a card.

Deriving the polynomial from the share would make a second dealing equal to the first. It was rejected, because a retired share would then disclose that whole dealing.

## Cost and limits

None. If the channel lacks the dealing at the first step after the restore, the member still deals again. The ceremony guide therefore says to fetch the whole channel first.

## Tests

`restored_dealer_adopts_its_dealing`.
