# A second conversion set aside the write-ahead log of release 0.3.0

A model noted it by reading, and another showed it with that release's binary. A converted state file was restored from its backup, a gateway of 0.3.0 paid with it and was killed, and the next conversion renamed its log as foreign.
The file then lacked those payments and their receipts, like a backup.

**Cause.** Release 0.3.0 leaves the later lock file as it is, so that listed a stamp which the database lacked.

**Fix.** That release's closed files and backups are in rollback mode, so one of its format in write-ahead mode keeps its log.

**Test.** `log_of_a_killed_release_0_3_applies_beside_a_later_lock_file`.
