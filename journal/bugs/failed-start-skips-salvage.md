# After one failed start, an observer never salvaged a damaged segment

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** The first start exited because its port was in use. The second reported no damage, and 75 of 80 transfers had no receipt.

**Cause.** Only the start that finds the damage reports it, and the salvage ran later in that process.

**Fix.** That start creates `data-N.log.unsalvaged` before it writes the manifest. The file is deleted once the salvaged blocks are synced.

**Test.** Storage `salvage_stays_due_until_a_run_finishes_it`.
