# `/safez` counted archives for blocks that they would never take

**Found by** a model that tested wipes and moves of release 0.5.0 on real processes.

**Symptom.** The peers' archives began above blocks that they still stored. `/safez` allowed a wipe, the peers pruned, and a receipt was lost.

**Cause.** All stored blocks of a peer with an archive counted as future uploads.

**Fix.** Only its stored blocks above its archived heights count. It keeps those until they are archived, also with `signer`.

**Rejected.** The archive's first height in the inventory would change the peer protocol.

**Cost.** A new archive counts only from its first object on.

**Test.** Core `archive_of_a_peer_counts_only_for_blocks_that_it_takes_and_that_can_be_fetched_from_it`.
