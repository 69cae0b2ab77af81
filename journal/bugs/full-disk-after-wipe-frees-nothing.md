# A period that was set after a wipe freed no space

A model that tested storage found it. A validator without retention recovered from a wipe, and its disk later filled. With a period, each start deleted no segment and exited.

**Cause.** Only a validator with a period wrote fetched blocks to history segments. An ordinary segment stays until the highest block at its creation is pruned.

**Fix.** Every directory writes history segments, also an observer's and one that `--fill-validator` fills. Their blocks now pass the same check against their successor as others.

**Cost.** A gap of 16 or more blocks starts two segments. Blocks that an earlier release has fetched are still freed only one period after that recovery.

Deleting an ordinary segment whose blocks are all pruned would pass the test below, but free nothing on a real disk, where release 0.3.0 mixed new blocks into every such segment.
Copying those blocks forward needs space that a full disk lacks, and a replay takes punched holes for damage. So we built none of these. A shorter period frees the segments.

**Test.** `retention::period_that_is_set_after_a_recovery_frees_the_fetched_blocks`.
The expected failure `known_issue_period_frees_fetched_blocks_in_ordinary_segments` shows the open case. It imitates the layout of 0.3.0 with short gaps, and uses no files of that release.
