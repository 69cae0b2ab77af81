# `/safez` counted archives from which the wiped validator could not fetch

**Found by** a model that tested wipes and moves of release 0.5.0 on real processes.

**Symptom.** A validator without an archive never got its old blocks back, because its peers had them only in their archives.

**Cause.** Catch-up reads the peers' disks. Only the repair of an archive reads their archives.

**Fix.** Peers' archives count only if the validator's own archive takes all of its heights.

**Rejected.** Serving catch-up from archives would put a slow store in the path of recent blocks.

**Test.** Core `archive_of_a_peer_counts_only_for_blocks_that_it_takes_and_that_can_be_fetched_from_it`.
