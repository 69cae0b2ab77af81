# A restart believes a step that has only shrunk (open)

A model that attacked the fixes of release 0.5.1 found it on real processes. The blocks record a step of 7,200 s, the clocks go to 7,100 s, and a quorum restarts. Block time is then 7,099 s ahead.

**Cause.** [A start](restart-confirms-wrong-step.md) takes a clock below the recorded step for a corrected one. The inputs equal those of a full correction and an outage of 7,100 s.

Asking for a confirmation in both cases is left to try. It would halt the usual remedy, which is to stop, correct and start. `max_outage_seconds` refuses both.

**Test.** `known_issue_start_believes_no_step_that_has_only_shrunk`.
