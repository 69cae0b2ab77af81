# An unreadable `damage` object stopped pruning for good

**Found by** a model that read the fixes of release 0.5.1.

**Symptom.** Every poll failed, so the archive counted as no copy.

**Cause.** A read error of that record was always taken for an outage.

**Fix.** If the store refuses it twice, and serves the coverage after each refusal, it counts as absent, like an altered one. The scrub finds its heights again, and pruning verifies each object anyway.

**Test.** `unreadable_damage_record_does_not_stop_pruning`.
