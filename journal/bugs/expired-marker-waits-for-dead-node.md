# A file whose marker had expired waited for a node that was down

Found by a model that tested [markers](copied-state-pays-file-twice.md#markers) on real processes. With two listed nodes, of which one was down, the file sent nothing until its timeout.

**Cause.** The marker awaited only the validators' word on its expiry, which a short list needs from every node.

**Fix.** A block of the next slot ends that wait, as it does for rows.

**Test.** `marker_expires_with_its_slot_although_no_validator_answers`, and `file_is_paid_after_its_marker_has_expired` on real processes.
