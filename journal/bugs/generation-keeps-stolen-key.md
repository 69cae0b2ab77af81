# A generation kept the stolen key after the offline ceremony

A model that tested the operator's tools found it. All members had made a fresh key offline, and the proposer omitted `--configuration`. Every step succeeded, the generation ran on the stolen key, and the validators erased the fresh shares.

**Cause.** `recover approve` needed only some share of the generation's key, and never read `offline-change.json`.

**Fix.** While that file applies, `approve` and `install` refuse a generation whose key is not later than the configuration that the member is replacing. Deleting the file cancels that, as before.
A line in the description would not do, because the proposer can be the thief, and nothing gave the admins a key to compare.

**Test.** `generation_does_not_keep_a_key_that_the_member_is_replacing`.
