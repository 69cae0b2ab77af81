# A crash in the first open of a backup made it look like the original

A model that tested [the wait of a backup's first file](copied-state-pays-file-twice.md) found it by reading, and a test confirmed it.

**Cause.** Rollback mode is the only sign of a backup. The open left that mode several writes before the transaction that records it.

**Fix.** `KEY.state.first-open` exists from before the change of the mode until after that transaction.

**Options.** Recording it in rollback mode would need a large rollback journal for a backup of format 6, and the check for foreign journals relies on there being none.

**Test.** `backup_is_recognized_after_a_failed_first_open`.
