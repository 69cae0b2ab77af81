# Damage to `epochs.log` stopped uploads, and its loss made objects unverifiable

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A validator uploaded nothing, with no alert. An observer uploaded objects without their handover.

**Cause.** Each object read the handovers from that file.

**Fix.** The running process has them in memory, and the next start repairs the file as before. An error of the encoder sets `morrow_archive_failing`.

**Test.** Archive `loss_of_the_epoch_log_costs_no_object_its_handover`.
