# `/safez` allowed a wipe while blocks awaited their upload

**Found by** a model that tested wipes and moves of release 0.5.0 on real processes.

**Symptom.** The only archive had been down for a retention period. After the wipe, the peers pruned the oldest blocks before they were fetched.

**Cause.** The check compared retention periods, although such blocks must be kept for longer.

**Fix.** Plain `/safez` fails while the archive fails, or lacks a stored block that is older than the duplicate window.

**Cost.** It also fails if the peers keep every block.

**Test.** Storage `failing_or_lagging_archive_is_a_backlog`.
