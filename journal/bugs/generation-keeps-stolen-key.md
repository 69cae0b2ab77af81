# A generation kept the stolen key after the offline ceremony

A model that tested the operator's tools found it. All members had made a fresh key offline, and the proposer omitted `--configuration`. Every step succeeded, the generation ran on the stolen key, and the validators erased the fresh shares.

**Cause.** `recover approve` needed only some share of the generation's key, and never read `offline-change.json`.

**Fix.** While that file applies, `approve` and `install` refuse a generation unless its key uses a card that the member has written offline, which that file lists. Deleting the file cancels that, as before.
A line in the description would not do, because the proposer can be the thief, and nothing gave the admins a key to compare.

My first fix required only a key of a later epoch. A model that attacked it passed the key of a prepared online refresh, whose shares a thief of the key directories has too.
It then passed that key in a repeated generation, where the file no longer applies. So after a generation that has replaced a key, `approve` also refuses every other key from before it, unless that is the kept block's or a new offline one.

The file keeps every offline card, because a proposal may use any of them. After a second theft before the generation, the operator deletes it before the next `card`.

**Tests.** `generation_does_not_keep_a_key_that_the_member_is_replacing`, `repeated_recovery_does_not_take_the_key_of_a_change_that_was_pending` and `key_of_a_pending_online_change_does_not_count_as_the_offline_one`.
