# A false claim retracted its author's reveal

The model that wrote the [fix for skipped members](skipped-members-lose-key.md) found it by reading, and a model that tested that fix found it on real processes.
A dealer cheated a skipped member, was accused, and revealed its share, so the others signed. It then wrote a false accusation, and the skipped member could not compute its share.

## Cause

To bound the work, every reveal of a member with a false claim was ignored. But a quorum of reveals can include hostile members.

## Fix

A valid reveal always counts. Stopping at the first invalid entry of one message was the first attempt. That fails too, because an entry is checked only once its dealing is exposed, which a colluder can do later.

A false claim can still retract its author's accusation. The cheated member's own complaint then replaces it.

## Cost

Each invalid entry costs one multiplication, and the limit of 4 MiB per author allows 65,536.

## Test

`dealer_cannot_withdraw_its_revealed_share_with_false_claims`.
