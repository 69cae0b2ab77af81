# One `prepare` under a clock that was ahead blocked the approval

A model that tested recoveries found it. After a clock error of a year was corrected, `approve` said to wait for a year, also after a second `prepare`.

**Cause.** The vote log kept the time of the first `prepare` for good.

**Fix.** `prepare` and `approve` replace a time that is more than `clock_skew_ms` ahead of the clock, which restarts the wait.

**Rejected.** Renewing it at every `prepare` would make a member refuse the proposal that is under way.

**Cost.** None.

**Test.** `preparation_under_a_clock_that_is_ahead_delays_the_approval_only_by_one_wait` in `crates/morrow-recovery/tests/proposals.rs`.
