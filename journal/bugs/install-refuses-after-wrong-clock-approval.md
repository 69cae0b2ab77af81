# An approval under a wrong clock blocks an installation (open)

A model that attacked the fixes of release 0.5.1 found it on real processes. A member approves a proposal with its clock an hour ahead, and does not approve the corrected one. Its `install` is then refused.

**Cause.** [The rule against replaced proposals](hoarded-generation-stops-readers.md) excuses such an approval only in `approve`, because an installation reads no clock. Passing it one is left to try.

The error and the manual now name the remedy: approve the generation, and then install it.

**Test.** `known_issue_approval_under_a_clock_that_was_ahead_blocks_no_installation`.
