# Blocks that storage had taken back still counted as pruned

A model that tested [an earlier fix](read-error-hides-last-copy.md) saw it, and the known issues never listed it. `morrow_peer_pruned_blocks` stayed above 0 until a restart.

**Cause.** The core remembers the heights that every peer has refused, and forgot them only when they expired. Storage takes blocks back without a download, which the core did not notice.

**Fix.** The count leaves out every height of the current inventory, as it did for the archive.

**Options.** Deleting those heights when an inventory arrives would be permanent, although that inventory can precede a report of damage. It would also miss blocks that return before the last peer has refused them.

**Test.** `blocks_that_storage_takes_back_no_longer_count_as_pruned_by_peers`. It was not run again on real processes.
