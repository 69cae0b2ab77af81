# With `retention_hours = inf`, the archive's gaps were never filled

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A wiped validator answered `pruned` for blocks that its own store and its peers' archives had.

**Cause.** Only heights below the first retained one counted as gaps, because the disk was assumed to get the others.

**Fix.** Every height that neither the archive nor the disk has is a gap, except those of the latest transfer lifetime.

**Cost.** A joiner can fetch a block twice, for its disk and for its archive.

**Test.** Archive `gap_of_an_unpruned_disk_is_fetched_for_the_archive`.
