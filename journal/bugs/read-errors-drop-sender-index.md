# Read errors during a start cost an observer part of its sender index

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** After 3 s of read errors, a listing for a new key failed at a pruned height for good.

**Cause.** The start had to truncate a file that it could not read, and set it aside without a copy of its lower part.

**Fix.** The file's new name has the highest block of that start, and the indexer writes the part up to it once the file is readable.

**Rejected.** The current height would bring back the entries of blocks that were replaced since.

**Test.** Storage `run_that_a_start_cannot_truncate_is_truncated_once_it_is_readable`.
