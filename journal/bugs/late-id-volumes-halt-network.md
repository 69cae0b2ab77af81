# One start without the id volumes voided every vote log

A model that tested [the fix for emptied id directories](read-only-key-directory-votes-twice.md) found it, and that fix caused it. All validators started once with unmounted id directories. Mounting those did not help, and the network needed a generation.

**Cause.** A recovering validator writes an empty vote floor at once, which marked its intact log as lost on disk.

**Fix.** That record is not stored while the log is only unconfirmed. The test is `id_directory_that_is_mounted_after_a_start_leaves_the_vote_log_intact`.
