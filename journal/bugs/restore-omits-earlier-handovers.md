# A recovery from archives left the earlier handovers in the store

**Found by** a model that tested the recovery of release 0.5.0.

**Symptom.** After the loss of every disk, a new observer's `archive export` failed for lack of two handovers.

**Cause.** `recover prepare` took only those of the objects in the duplicate window.

**Fix.** It also reads the start of the object before each handover whose predecessor is missing.

**Cost.** Two listings and one read for each epoch.

**Test.** `restore_brings_the_handovers_before_the_duplicate_window`.
