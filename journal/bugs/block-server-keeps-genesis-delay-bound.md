# The block server kept the delay bound of genesis

**Found by** a model that tested the operator's tools and procedures on release 0.3.0.

**Symptom.** After a change raised the delay bound from 20 ms to 1 s, a recovery took 61 to 70 s instead of 23 s.

**Cause.** The server computed its limit of 5Δ once, from genesis. It dropped requests that their senders were still waiting for.

**Fix.** Each request gets its deadline from the current epoch's parameters, which the driver sets at the start and at each handover. It has no cost.

**Test.** Node `request_may_wait_five_delay_bounds_of_the_current_epoch`.
