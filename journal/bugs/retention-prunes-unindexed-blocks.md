# Retention pruned blocks before they were indexed

A model that tested the operator's tools found it. Members upgraded from release 0.2.0 and set `retention_hours` for the same start. No new key could
pay afterwards.

**Cause.** Retention ignored the sender index, and a start applied it before the indexer ran.

**Fix.** A validator prunes only below its lowest stored block that the index lacks. Entries that are still in memory count as indexed, so with a
period of under 256 blocks, a restart can still lose some.

**Options.** Indexing inside the start would delay it by hours on a long history. Waiting for files would keep up to 256 further blocks under every
short period.

**Cost.** Pruning waits for the index. An unindexed directory on a full disk needs added space.

**Test.** `retention::retention_waits_for_the_sender_index`.
