# A state file that release 0.4.1 had refused acknowledged its lost payment after a generation

A model that tested upgrades found it. The file's cursor was above the generation, and its last payment was in an abandoned block below it.

**Cause.** [Widened segments](pruned-recovery-keeps-abandoned-blocks.md) kept the row. The rewind then cleared the last transfer's block, so nothing was left to compare with the log. That hid any earlier rollback too.

**Fix.** The segments now exclude the block. A rewind also keeps a last transfer below the generation among the blocks that [must be compared](pruned-import-rollback-unnoticed.md).

**Options.** Leaving the anchor in place would need a confirmation by the sender index, which has none for retained blocks.

**Test.** `rollback_is_noticed_after_an_import_or_a_later_generation`.
