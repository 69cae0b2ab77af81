# A step that had ended still limited a later outage

A model that attacked the fixes found it on real processes. It is a regression of [the rule for a shrunk step](restart-believes-reduced-step.md). A validator stopped during a step, and the others went on until the step was corrected.
It started during a later stall, fetched blocks without a step, and still asked for `confirm-time`. So did a generation whose kept block recorded a step.

**Cause.** The limit came from the last block at the start, and only a fresh block ended it.

**Fix.** It also ends with any last block that records no step, and in a start that awaits a generation, whose time the admins have signed.

**Test.** `step_that_has_ended_limits_no_later_outage`. The generation has no test in the project, and was checked with the finder's script.
