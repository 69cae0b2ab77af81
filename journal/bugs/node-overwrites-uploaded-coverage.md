# A running node overwrote the coverage that `archive upload` had written

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** The node answered `pruned` for uploaded blocks until its next attempt to fill the gap, up to 30 minutes later.

**Cause.** Both processes read, change and write one record.

**Fix.** The scrub of a directory adds its cataloged heights to the coverage. A directory without any covered height still waits for that attempt.

**Rejected.** A directory has no conditional writes.

**Test.** Archive `heights_that_another_process_has_cataloged_enter_the_coverage`.
