# Members that approved on another machine accepted an erased spare card

A model that tested the [fix for skipped members](skipped-members-lose-key.md#a-second-cause) found it. Only the owner of a spare card stepped in a change, whose cancellation erased the secret.
The retry had the same card and skipped its owner, which got no share.

## Cause

`approve --member` cannot record the cards on the validator's machine.

## Fix

Only a handover erases a card. So `step` now requires `--absent` for every spare card if the current epoch began with a change that kept the shares.
The first `step` treats an ordinary card of release 0.3.0 alike, because that release recorded no cards.

Keeping a used spare card through a cancellation would give its owner a share in every case. It would also keep the cancelled share, which members promise to erase.

## Cost

After a change of parameters, members pass one more flag for a spare card, which still yields a share if it is unused.

## Test

`spare_card_of_a_cancelled_change_counts_as_absent`. `card_of_a_rival_change_is_refused_without_its_owner` covers the records.
