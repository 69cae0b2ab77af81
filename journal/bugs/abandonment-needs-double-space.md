# A validator could not enter a generation without room for a copy

A model that tested recoveries found it. With 149 MiB of abandoned blocks on a volume of 260 MiB, every start failed with `ENOSPC`.

**Cause.** The abandonment copied the blocks to an archive on the same volume, and kept their segments.

**Fix.** If the copy would take over half of the free space, the segments get hard links instead, which retention ignores. `archive export` reads them.

**Rejected.** Copying and deleting one segment at a time still needs 256 MiB. Renaming fails for a segment that also has kept blocks, and a start reports a missing segment as damage.

**Cost.** Those segments keep their space until the operator deletes the links.

**Test.** `blocks_that_exceed_the_free_space_stay_readable_under_second_names` in `crates/morrow-storage/tests/storage/abandonment.rs`, with a power cut at each step.
