# Lost objects waived the check of a member's history

A model that attacked [the previous fix](archived-height-waives-history-check.md) found it. Each archive lacked one object, and all members approved without `--allow-missing-blocks`.

**Cause.** `recover approve` read only the coverage.

**Fix.** It also reads the record of damage, and compares each directory of the retention period that the disk lacks with its catalog.

**Rejected.** Reading every byte would delay a recovery by the time to download the whole retention period. So an altered object of the right size that no scrub has found still passes.

**Cost.** Two requests for each 4,096 heights that the disk lacks.

**Test.** `lost_object_is_not_present_although_the_coverage_lists_it` in `crates/morrow-archive/tests/object_store/restore.rs`.
