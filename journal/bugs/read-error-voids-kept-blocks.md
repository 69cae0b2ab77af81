# A read error voided blocks that a generation keeps

A model that reviewed the storage code found it, and showed it with 3 s of `EIO` at a start. No validator had an acknowledged transfer afterward.

**Cause.** The abandonment truncated at the highest block that it could read and verify, so it took unreadable blocks for abandoned ones.

**Fix.** It truncates at a generation's kept height: the lowest that lies between the verified and the abandoned headers, preferring generations after that of the vote log. Stored handovers count as headers.
Without such a height, as for a sibling generation, it voids only from the first header that it has read and found abandoned.

**Rejected.** The latest generation's kept height is too high for a directory that has missed two. Failing the start would keep a validator with one bad sector down for good.

**Cost.** None.

**Test.** `read_error_during_the_entry_voids_no_kept_block` in `crates/morrow-recovery/tests/stored_blocks.rs`.
