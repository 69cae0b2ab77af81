# A hung backup blocked a change that needed none

**Found by** a model that read the fixes of release 0.5.1.

**Symptom.** A change of parameters waited for one member, for ten minutes at a time.

**Cause.** The backup after an erasure ran on the thread of all changes.

**Fix.** It has its own thread. A lock keeps two runs apart, so a change with a fresh key still waits.

**Test.** `hung_backup_does_not_delay_a_change_of_parameters`.
