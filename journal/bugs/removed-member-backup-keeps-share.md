# The backup of a removed member kept its retired share

**Found by** a model that read the fixes of release 0.5.1.

**Symptom.** `backup_command` did not run after the erasure.

**Cause.** It ran only for a key directory that had the current share.

**Fix.** It also runs once a departed member has no share left, if an earlier run is recorded.

**Test.** `backup_of_a_removed_member_loses_its_share`.
