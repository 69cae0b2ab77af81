# A volume without free inodes refuses a start with retention (open)

A model that tested the operator's tools found it. Each start fails with "No space left on device", although segments are past the retention period.
Nothing is lost, and the start works once the operator has freed a few inodes.

**Cause.** A start deletes before it writes only if the volume shows too few free bytes, or after `EDQUOT`.

**Failed attempts.**

- Repeating the start after `ENOSPC` broke `what_a_start_restores_after_any_failed_operation_is_durable`, which expects every failed operation to be reported.
- Deleting first below 16 free inodes passed on the simulated disk.

On a real volume both deleted one segment, gave its inode to the sender index of the deleted blocks, and then could not write the manifest.
With more pending index files than deleted segments, they would also lose index entries. That is worse than a refusal that changes nothing, so neither was kept.
A fix must first establish that the deletions free enough inodes.

**Test.** `retention::known_issue_start_with_a_retention_period_frees_a_volume_without_a_free_inode`, which is expected to fail.
