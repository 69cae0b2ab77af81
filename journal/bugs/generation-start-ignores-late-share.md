# A share that loaded late never voted for a generation's first block

A model that tested sealed keys found it. The key service of two members failed for 5 s at their start, and no block followed until a restart.

**Cause.** The vote was signed only when the validator entered the epoch.

**Fix.** It is also signed when the share loads, if the vote log is intact.

**Cost.** None.

**Test.** `share_that_loads_after_the_start_votes_for_the_first_block` in `crates/morrow/tests/node/generations/procedure.rs`.
