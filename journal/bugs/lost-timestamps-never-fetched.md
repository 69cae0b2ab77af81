# A lost `timestamps.bin` was never fetched again

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A validator answered 0 for the timestamp of a pruned block that all its peers knew.

**Cause.** Timestamps were fetched only with a missing sender index.

**Fix.** A validator reads the timestamps of its absent blocks after each start, and then at intervals that double up to an hour. It fetches each page with an unknown one.

**Rejected.** Leaving such heights out of the claimed index would stop every transfer of that index where no member has the timestamps. So they still count for `/safez` until the fetch.

**Test.** Morrow `lost_timestamps_of_pruned_blocks_are_fetched_again`.
