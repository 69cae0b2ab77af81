# A restart confirmed a wrong step of the clocks

A model that read the journal of release 0.5.0 listed it as `clock_ahead_expires_early`: a quorum that starts up to a day ahead misdates receipts and expires ids early.

That is two faults. The likelier one needs no wrong hardware clock: a shared time source steps ahead, the running validators rightly ignore it, and then a quorum restarts, as every upgrade by a change makes it do. The manual said to restart nothing.

**Cause.** A start believed the wall clock, although its last block records the step as `lag_ms`.

**Fix.** A start subtracts a recorded lag above the step budget, if its clock is still at or beyond that block's network clock. It adds the lag back once its operator has confirmed the stepped time, or block time has passed its own by more than a hostile leader can cause. No message or format changes.

**The other fault,** clocks that move ahead while a quorum is stopped, has [the same inputs as an outage](start-under-clocks-ahead.md). The new setting `max_outage_seconds` lets a network refuse both. It limits only the time that no monotonic clock has witnessed, so a long partition without a restart still ends unattended. At the step budget, nothing expires over 150 s early. **The default stays a day, so that case stays open by default.**

| Option | Why not |
|---|---|
| A default of 150 s | Every outage of three minutes would need 101 operators, against the promise that blocks resume unaided. |
| Believe a jump only if `adjtimex` reports a synchronized clock | The test machine, a virtual one without a time service, reported `STA_UNSYNC` and the maximum error, so such machines would never resume unaided. It misses a wrong source, and the unit's `ProtectClock` forbids the call. |
| Store the boot id and the boot clock | It covers only a stop without a reboot during which the clock steps, and misdates receipts after a pause that the guest does not count. |
| Also distrust a clock below the recorded step, which may only have shrunk | That is the usual remedy too: stop, correct the clocks, and start some minutes later. It would halt or misdate that, so the case at first counted as a start under clocks that are ahead. It now [needs a confirmation](restart-believes-reduced-step.md). |
| Make no block after a start during a step | One time source and one upgrade would stop payments. |

No rule over a validator's own inputs is left to try: each one either believes a wrong start or halts a real outage. An authenticated time service would be a further input.

**Cost.** A restart no longer confirms a correct step; `confirm-time` does. If a wrong step is corrected during an outage that is longer than the step, or within 32 blocks before it, receipts are early by the step until the time is confirmed. `/readyz` says so.

**Tests.** `restart_of_every_validator_does_not_confirm_a_wrong_step`, `validator_that_missed_the_confirmation_of_a_step_ends_a_stall`, `start_beyond_the_max_outage_expires_no_id_of_the_true_time` and `max_outage_counts_only_the_time_before_a_start` in `morrow-core`,
and `neither_a_restart_during_a_step_nor_a_start_beyond_max_outage_misdates_a_receipt` on real processes. `restart_of_a_quorum_confirms_a_correct_step_of_under_a_day` required the fault, and became `quorum_of_operators_confirms_a_correct_step_after_a_restart`.
