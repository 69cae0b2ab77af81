# Wiped validators ignored a backup that preceded the group key

A model that tested the history found it. The only backup was from between two refreshes. The wiped validators stayed at height 0, and `recover rehearse` failed.

**Cause.** A validator refused each handover into an epoch before its last known key, because retired shares could forge it.

**Fix.** It accepts a handover whose digest is in its trust table, and still does not vote in that epoch.

**Rejected.** No row has the digest of a change of parameters, so retired shares could forge its members. If the backup ends after such a change, the manual says to fill the disks.

**Cost.** None.

**Test.** `wiped_members_fetch_the_only_backup_although_it_precedes_the_group_key` in `crates/morrow/tests/node/reconfigure/group_keys.rs`.
