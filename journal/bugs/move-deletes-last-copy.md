# The documented move deleted the last copy of history after a faulty copy

**Found by** a model that tested wipes and moves of release 0.5.0 on real processes.

**Symptom.** One segment of the copy was truncated, omitted or altered. The check of the last step succeeded, and the original was deleted.

**Cause.** That check asks whether a quorum remains, and blocks that no peer has do not count as missing. No step compared the copy with the original.

**Fix.** The procedure compares checksums before the first start, which finds every such fault. `/safez` also fails if a start has found both damage and no current vote log, as in a faulty copy, and blocks are missing that no peer has. That protects the earlier procedure from truncated and omitted files, but not from an altered bit in an old segment.

**Rejected.** Failing `/safez` until the scrub has read the whole copy would block maintenance for days. Failing it after any permanent loss would block it for ever, so a restart accepts the loss.

**Test.** Morrow `faulty_copy_of_the_last_blocks_is_unsafe_until_it_is_copied_again`.
