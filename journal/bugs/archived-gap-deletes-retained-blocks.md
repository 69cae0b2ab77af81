# An observer without a retention period deleted its history after a short stop

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** One duplicate window after a stop of 10 s, the observer had pruned every block below its restart, including the last copy of a transfer.

**Cause.** It resumed above the archived height. Retention then pruned up to the end of the highest archived gap, whatever the period. That rule was meant for an empty disk.

**Fix.** The rule applies only to a gap below every block that was ever stored, and only if a working archive has all of it. Other gaps are fetched. An observer still counts as whole if no source has a gap and its archive does.

**Cost.** A wiped node whose archive lacks early heights fetches its whole retention period.

**Test.** Storage `archived_gap_is_skipped_only_below_every_stored_block`.
