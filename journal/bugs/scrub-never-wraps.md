# The scrub never returned to old objects while the archive grew faster

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A flipped bit in the first object went unnoticed.

**Cause.** A pass ended at the current end of the archive, which moved away.

**Fix.** Each pass ends where the archive ended when it began.

**Rejected.** A rate that keeps passes short would download years of history again and again. At 1 MiB/s, each pass of a busy archive takes longer than the last.

**Test.** Archive `scrub_returns_to_old_objects_while_the_archive_grows_faster`.
