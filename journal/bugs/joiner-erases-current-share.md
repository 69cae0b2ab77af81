# A joiner of an abandoned epoch erased its current share

A model suspected it from the code, and another reproduced it on real processes. A change that added a bank was pending in epoch 1 when a recovery abandoned that epoch. The bank then joined another epoch 1, with the same identity key.
After a second loss, the other members restored directories of the abandoned epoch. They admitted the bank as a joiner, and it erased its only share.

**Cause.** A validator that the epoch does not list counted every member that answered, and itself. That relied on members without a share [admitting no departed member](peers-without-shares-confirm-removal.md), but they do admit joiners.

**Fix.** A joiner needs a whole quorum that [claims shares of the configuration](late-header-erases-current-share.md).

**Options.** The first version let a joiner erase nothing before its own handover. That is safe too, but keeps the share of a failed attempt for as long as the retry is pending.

**Cost.** A joiner must reach one more member before it erases such a share.

**Test.** `joiner_keeps_its_current_share_in_an_abandoned_epoch_with_a_pending_change`.
