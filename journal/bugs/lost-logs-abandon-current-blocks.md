# Without `votes.log` and `epochs.log`, a node withdrew the blocks of its own generation

**Found by** a model that read the fixes of release 0.5.1.

**Symptom.** The generation had changed its key, and the node had pruned every block of the earlier one. Its start moved all blocks to `abandoned-*.archive`.

**Cause.** Only those two files, or a stored block of a known key, showed that it had entered the generation. A validator also has the keys in its key directory, and an observer does not.

**Fix.** The timestamp of the generation's first block outlives pruning, and equals `min_timestamp_ms`. It now counts as that evidence.

**Limit.** An observer that began later has no such timestamp. It keeps the blocks in that file, and fetches them again, because keeping them could serve withdrawn receipts.

**Test.** `blocks_of_a_later_key_stay_although_every_block_of_a_known_key_is_pruned`.
