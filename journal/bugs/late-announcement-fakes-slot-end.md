# Around a late announcement, a lookup's slot could rise without an expiry

A model noted it by reading. A higher `slot_end_ms` is meant to prove that earlier transfers have expired.

**Cause.** After the cutover, a lookup named the successor's slot, then the predecessor's once the late announcement was read, and then the successor's again. Meanwhile an outdated copy, or a successor of release 0.5.0, can have a valid transfer in the other slot.

**Fix.** A lookup names no slot from the cutover until the announcement's slot has ended.

**Cost.** The Java example reports a refused transaction as `PDNG` in that time.

**Test.** `lookup_names_no_slot_during_that_of_a_late_announcement`.
