# The repair of old blocks with early ids was dropped

**Found by** a model that tested consensus, recovery and catch-up on release 0.3.0.

**Symptom.** Thirty damaged blocks held unexpired early ids, and were past the retention period. Up to 29 were never repaired, while the validator was whole.

**Cause.** The first repaired block showed that all lower ones were past the period, so they left the fetch list. Storage keeps such blocks regardless of their age.

**Fix.** Expiry leaves the heights of the tip's early ranges in the list. It has no cost.

**Test.** Core `expiry_keeps_pinned_blocks_in_the_fetch_list`.
