# A repair replaced intact objects with ones that lacked their handovers

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** After the loss of every disk and of some indexes, the rebuilt objects no longer verified.

**Cause.** Objects were encoded again with the disk's handovers only.

**Fix.** Every upload and repair takes a handover that the disk lacks from the objects that it overlaps or adjoins, after verifying it. If the object with the same name cannot be read, it is not replaced by one that lacks a handover.

**Test.** Archive `repair_keeps_the_handovers_that_only_the_replaced_object_has`.
