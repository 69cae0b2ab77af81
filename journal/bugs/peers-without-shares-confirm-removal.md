# Peers without shares made a removed member erase its own

A model found it by looking for the cause of [the lost group key](abandoned-backup-destroys-group-key.md) elsewhere.

## How it showed

A member was down during its removal. Its three former peers then started in the next epoch without any share of it, as they do from a backup of an abandoned epoch. The member erased its share.
If a recovery had abandoned the removal, that share could be current.

## Cause

A removed member sees no votes. It relies on its peers' answers during the departure period, and on their notices afterwards. Peers gave both without having a share.

## Fix

A member that lacks its share admits no departed member, and sends no notice. A flag in the epoch status would let the recipient decide, but would change the wire format and not cover notices.

## Cost and limits

A skipped member does not count toward the 2f + 1 notices until it has its share. Departed peers and `--min-epoch` [needed another fix](unconfirmed-peers-send-notices.md).

## Test

`removed_member_keeps_its_share_while_no_peer_has_one_of_the_next_epoch`.
