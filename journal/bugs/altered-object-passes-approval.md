# An altered object counted as a kept block

**Found by** a model that read the fixes of release 0.5.1.

**Symptom.** `recover approve` accepted a member whose only copy of a retained block was an object with a flipped bit.

**Cause.** It compared only the sizes of objects, and the scrub's record.

**Fix.** It verifies every byte of the objects of the retention period whose blocks the disk lacks.

**Cost.** After the loss of a disk, the approval takes as long as a download of that period. `--allow-missing-blocks` skips it. A limit on the bytes would have kept the fault for large logs.

**Test.** `altered_object_is_not_present_although_it_has_its_size`.
