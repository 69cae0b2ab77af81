# A simulation ended while a finalize vote waited for its sync

A model that swept 50,000 seeds found it in one, which release 0.5.0 fails too. The checker reported that an honest leader's view was not finalized. That was a false alarm.

**Cause.** The last needed validator had written its finalize vote, whose sync took over 100 ms. A hostile leader's next view finalized meanwhile, and the run ended. In a longer run, that vote left 13 ms later.

**Fix.** A run goes on while such a vote is missing. The check itself is unchanged, so a vote that never leaves still fails it.

**Test.** `run_does_not_end_while_a_finalize_vote_waits_for_its_sync`.
