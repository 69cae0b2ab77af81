# An honest validator signed the timestamp of an abandoned block

A model that tested the archive found it. A validator missed a generation, and returned after its peers had pruned the new blocks. It then signed the abandoned blocks' timestamps, by which clients check their state files.

**Cause.** The abandonment left the index entries and the copied timestamps, and any entry below the first retained height counted.

**Fix.** The abandonment erases the copied timestamps above the kept height, and the replay of its `Truncation` frame erases the index entries. So a rebuild of the manifest does not bring them back.
For directories that 0.5.0 has moved, a timestamp below the minimum time of its height's generation is unknown.

**Rejected.** That comparison alone misses abandoned blocks that were dated ahead. Always preferring `timestamps.bin` would prefer an abandoned copy to a correct index entry.

**Cost.** A directory that 0.5.0 has moved can still hold the timestamp of an abandoned block that was dated after the generation's start.

**Test.** `pruned_gap_has_no_timestamp_of_an_abandoned_block` and `timestamp_that_precedes_its_generation_is_unknown` in `crates/morrow-recovery/tests/stored_blocks.rs`.
