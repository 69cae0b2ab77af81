# A new archive key replaced the right one in the backup

A model that tested the backup of `archive.key` found it, and that fix caused it. A validator had lost the key, and started for the first time after an upgrade. It created another key, and at once ran `backup_command`, which overwrote the right one.

**Fix.** The key triggers a backup only if the record of the last backup says that it had none. Without a record, the backup may have the right key. Asking the store whether it accepts the key was rejected, because the backup would then depend on the store.

**Cost.** A validator that has never run `backup_command` does not run it for its first archive key. A run for a new share still copies whatever key is there.

**Test.** `new_archive_key_does_not_replace_a_backup_with_unknown_contents`.
