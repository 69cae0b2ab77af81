# A full volume refused a start, or lost sender index entries

A model that tested the operator's tools found that a start failed without a free inode, although segments were past the retention period.
Without a free byte, a start deleted unindexed blocks while their index was only in memory, so a crash lost it.

**Cause.** Pruning must first write the index of the pruned blocks, and a full volume has no room for that.

**Failed attempts.**

- Repeating the start after `ENOSPC` broke `what_a_start_restores_after_any_failed_operation_is_durable`, which expects every failed operation to be reported.
- Deleting first below 16 free inodes passed on the simulated disk. A real volume gave the one freed inode to the index, and had none for the manifest.
- A reserve for the index of one segment, 33 MiB, passed there too. On a real full volume with 3.15 million unindexed transfers, the start indexed 294 blocks and could delete nothing:
  a segment stays while blocks of the next one may order its batches.

**Fix.** A validator with two segments keeps 24 files that hold a quarter of a segment, more than the index of two. A start on a full volume releases them, indexes what fits, deletes only indexed blocks, and repeats.
On that volume, without a free byte or inode, the start then freed 281 MiB and became ready.
Creating the reserve at every start would write 10 GB for a development network of 150 validators.

A directory without a reserve, without an index of its oldest blocks and without a free byte is now refused, and keeps every block. It needs a few megabytes from the operator.

**Tests.** `unindexed_directory_without_a_free_inode_is_pruned` and `crash_while_a_volume_without_a_free_byte_is_pruned_loses_no_index_entry`.
