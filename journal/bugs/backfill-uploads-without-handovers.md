# A wiped validator uploaded objects without their handovers

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** After five changes of keys, about half of its objects failed `archive verify`.

**Cause.** The backfill of blocks overtook that of handovers, and no object required any.

**Fix.** An object waits while a peer claims a handover that it lacks, or the claims are unknown. The wait ends 10 minutes after the last new handover.

**Rejected.** Waiting without a limit would let one false claim stop pruning.

**Test.** Archive `object_waits_for_a_claimed_handover_until_it_arrives_or_the_timeout_ends`.
