# A SIGTERM after a reload skipped the gateway's last read of the log

A model that wrote the fixes of release 0.4.0 found it by reading.

**Cause.** The height of the last payment was in the payer, which a reload replaces. The state file could then end before that block, and need it after it was pruned.

**Fix.** The payers of one open state file share that height.

**Test.** `payer_of_a_reload_waits_for_the_payments_of_the_previous_one`.
