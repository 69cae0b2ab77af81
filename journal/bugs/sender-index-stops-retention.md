# The sender index could stop retention for good

A model suspected it from the code, and another proved it with a storage test. One sender file that could not be accessed ended all pruning. An unindexed directory, as release 0.2.0 wrote it, could not be pruned on a full volume. A model that tested storage got the same on a volume that filled during a recovery.

**Cause.** Retention [waits for the index](retention-prunes-unindexed-blocks.md). The indexer loaded no run while one failed, and it works from the newest block downward, in a process that a full volume stops.

**Fix.** Such a file is reported once, and treated like a damaged one. A start on a full volume indexes the oldest blocks and prunes them, and the indexer goes on upward while space is low. Pruning without an index would have refused new keys for good.

**Cost.** Without a free byte, that start holds up to about 130 MB of entries in memory until it has deleted their blocks. After a crash in between, peers must supply them.

We considered these ways to close that window, and built none:

| Option | Why not |
|---|---|
| Take the space from the vote log's padding or the block index | They give 1 to 2 MiB at best. One segment's entries take up to 21 MB. |
| Overwrite the segment with its entries | That needs free space on a copy-on-write file system, and a torn write loses both. |
| Refuse to start | It trades entries that peers can supply, after a rare crash, for a certain outage. |

**Test.** `senders::run_that_can_never_be_read_does_not_stop_retention` and `unindexed_directory_on_a_full_volume_is_pruned`.

A [reserve](full-inode-table-refuses-retention.md) has since closed the loss in a crash.
