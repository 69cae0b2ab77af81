# A validator that starts during a quorum's unconfirmed step fails its turns

**This is open.** A model found it with `morrow sim sweep`, in one of about 24,000 seeds. It has not been shown on real processes. Release 0.5.0 fails the same seed:

```sh
morrow sim run --scenario chaos --seed 410009106 --validators 9 --committee-size 8 --set machine.preemption_percent=0
```

**Symptom.** Views 21 and 31 have the honest leader 2 on a stable network, and are not finalized. Other leaders' blocks continue, and no answer is wrong.

**Cause.** The clocks of seven of nine validators are 6.5 hours behind for 2 s, which is far more than f wrong clocks. Six honest validators then treat the correction as an unconfirmed step, and keep block time 6.5 hours behind. Validator 2 restarts after the correction and believes its clock. It votes for their times, but they refuse its later one, as they must: a later time cannot be undone.

**Wrong guesses.** I first suspected a gap in validator 2's statements, and then the inclusion rule. The voters reach neither check.

**Not tried.** A leader uses its peers' earlier time only in turns that nobody judges, because those times may be outdated. Using them in every turn would change the rule that keeps honest leaders off the skip list, for a state that `confirm-time` ends.

**Test.** `known_issue_leader_that_starts_after_a_step_of_a_quorum_finalizes_its_view`, an expected failure.
