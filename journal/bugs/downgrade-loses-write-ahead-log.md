# A second conversion sets aside the write-ahead log of release 0.3.0

A model noted it by reading, and another showed it with that release's binary. **It is open.** A converted state file was restored from its backup, a gateway of 0.3.0 paid with it and was killed, and the next conversion renamed its log as foreign.
The file then lacked those payments and their receipts, like a backup.

**Cause.** Release 0.3.0 leaves the later lock file as it is, so that listed a stamp which the database lacked.

**Tried, and undone.** That release's closed files and documented backups are in rollback mode, so a file of its format in write-ahead mode kept its log.
A model that tested this restored a copy by `sqlite3 .backup`, which is in that mode too, beside the log of a killed later release. SQLite applied that, and damaged the file. A renamed log is not lost, so the old bug is the smaller one.

**Option (reasoned).** The lock file could list the salt of its own log, but SQLite changes that whenever it restarts the log.

**Test.** The expected failure `known_issue_log_of_a_killed_release_0_3_applies_beside_a_later_lock_file`.
