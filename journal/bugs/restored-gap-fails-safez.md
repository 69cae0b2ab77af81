# After a recovery from backups and archives, `/safez` failed on every validator

**Found by** a model that attacked [the fix for archived gaps](archived-gap-deletes-retained-blocks.md) on real processes, before its release.

**Symptom.** Every block was served, but each validator reported the heights between its backup and the restored window as unavailable, for the whole retention period.

**Cause.** That gap was no longer pruned. Every peer had the same gap, so none was whole, and their refusals did not count as pruning.

**Fix.** A range that a quorum lacks, and that ends in the validator's working archive, counts as pruned instead of missing. It is still requested, because a peer may return.
Archived heights raise no alert about pruned blocks either.

**Rejected.** Requiring the archive to have the whole range would fail `/safez` wherever `first_height` was raised. Copying the gap from the archive to the disk would delay a recovery by the whole period.

**Test.** Core `refused_range_that_ends_in_the_archive_is_not_missing_and_is_still_requested`.
