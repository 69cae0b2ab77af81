# A gateway returned a withdrawn receipt after a fast rehearsal

A model that tested recoveries found it. `recover rehearse` installed a generation 0.23 s after a kill, and a gateway then answered 200 with a receipt that it had withdrawn.

**Cause.** A gateway relies on a new block for 3 s, and only production networks delayed an approval.

**Fix.** Every approval waits until 3 s and `clock_skew_ms` after the member's `prepare`. Both sides use one constant, and the assumption has left the guarantees.

**Rejected.** A refusal instead of a wait would break every script that takes the steps in a row.

**Cost.** A rehearsal takes up to 5 s longer.

**Test.** `approval_waits_until_no_gateway_relies_on_the_last_block`, and `gateway_that_missed_a_whole_recovery_withholds_a_lost_payment_of_one_second_blocks`, which has the default block interval.
