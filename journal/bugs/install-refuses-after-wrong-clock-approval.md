# An approval under a wrong clock blocked an installation

A model that attacked the fixes of release 0.5.1 found it on real processes. A member approves a proposal with its clock an hour ahead, and does not approve the corrected one. Its `install` was then refused.

**Cause.** [The rule against replaced proposals](hoarded-generation-stops-readers.md) excused such an approval only in `approve`, because an installation read no clock.

**Fix.** `install` applies the same exception, unless its clock is behind the generation's time: such a clock would also excuse an approval at the true time. A validator's start excuses nothing, because no operator has checked its clock.

At first only the advice changed, to approve the generation before installing it.

**Test.** `approval_under_a_clock_that_was_ahead_blocks_no_installation`.
