# Members without an archive could not get the kept blocks

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** Every disk was lost, and two of four members had archives. The others never got the blocks below the restored duplicate window, so no quorum could approve without accepting a gap.

**Cause.** Only archives fetched from archives. A request for a block never waits for an object store.

**Fix.** A validator that has prepared for a generation also answers those requests from its archive, unless the store is failing. It orders nothing then, so no vote waits.

**Rejected.** Restoring the whole retention period in `prepare` would delay every recovery, also where all members have archives.

**Cost.** Members with their own archives also download those blocks while they run between the steps.

**Test.** `members_without_an_archive_fetch_the_kept_blocks_from_a_prepared_one`.
