# A validator that lagged beyond the retention period stalled a bare quorum

**Found by** a model that read release 0.4.0, after one unexplained stall of 5.3 s.

**Symptom.** With four validators and one down, a returning one needed about 5.4 s of virtual time before it skipped the pruned blocks.

**Cause.** It skipped only after 16 refusals. With two reachable peers, that takes eight rounds with a growing backoff.

**Fix.** Two refusals for each peer suffice if the block precedes the duplicate window of the latest certified one. Networks of nine or more are unchanged.

**Failed attempt.** Comparing with the height that f + 1 peers claim changed nothing in the test, whose refusals claim only the requested height. A certificate needs no claim.

**Cost.** A small network gives up the comparison with the next block, which can reveal a fork, after fewer refusals.

**Test.** `needed_validator_that_lags_beyond_the_retention_period_skips_within_two_seconds`.
