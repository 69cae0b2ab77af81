# A node with `signer` answered `busy` after the archive was repaired

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** It kept failing for blocks whose objects the uploader had replaced.

**Cause.** Its cached catalog named the deleted objects, and only a scrub read it again.

**Fix.** A read that finds damage evicts the catalog.

**Test.** Archive `reader_follows_a_repair_that_replaces_objects`.
