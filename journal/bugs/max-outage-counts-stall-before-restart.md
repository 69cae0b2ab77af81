# `max_outage_seconds` counted a stall before a restart

A model that attacked the fixes of release 0.5.1 found it on real processes. If more than f validators restarted during a stall that was longer than the setting, blocks waited for `confirm-time`.

**Cause.** A start measured from its last block, because nothing stored the time that the previous run had witnessed.

**Fix.** With that setting, a validator whose last block is over 10 s old writes a `StallTime` to its vote log every 10 s, and a start measures from the latest one.
The value comes from block time, the operator and monotonic clocks. So the stops of several restarts add up, and none of them confirms a wrong clock.

The time in the [directory id](../directory-id.md) needs no new record, but it is the wall clock, so a step during the stall would have been believed.

**Cost.** One sync every 10 s of a stall. Up to 10 s before each stop still count, and the limit of a day still counts from the last block.

**Test.** `restart_during_a_stall_needs_no_confirmation_unless_the_clocks_step` in `morrow-core`. It replaces an expected failure in `morrow-types`, which had no storage.
