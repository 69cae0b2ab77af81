# A restart believed a step that had only shrunk

A model that attacked the fixes of release 0.5.1 found it on real processes. The blocks record a step of 7,200 s, the clocks go to 7,100 s, and a quorum restarts. Block time was then 7,099 s ahead.

**Cause.** [A start](restart-confirms-wrong-step.md) took a clock below the recorded step for a corrected one. The inputs equal those of a full correction and an outage of 7,100 s.

**Fix.** Such a start believes only the step budget, as with the lowest `max_outage_seconds`, until block time agrees with it. Beyond that, blocks wait for a correction or for `confirm-time`.

| Option | Why not |
|---|---|
| Believe the clock, as before | Block time never goes back, so the error lasts twice as long as it is large. |
| Subtract the whole difference, and continue | The usual remedy, which is to stop, correct the clocks and start, would misdate receipts by the length of the stop. A wait gives no wrong answer in either case. |

**Cost.** That remedy needs a confirmation if the stop exceeds the step budget, 150 s by default. So does an outage of that length within 32 blocks after a correction. I judged that acceptable, because `/readyz` has already called the operators to a step.

**Tests.** `start_believes_no_step_that_has_only_shrunk` and `outage_that_ends_a_step_resumes_at_the_true_time_after_a_confirmation` in `morrow-core`. The expected failure in `morrow-types` required the second option's result, and the first test replaces it.
