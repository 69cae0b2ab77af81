# One archived height waived the check of a member's history

A model that reviewed `recover approve` found it. With archives from height 100 and no disk left, every member approved without `--allow-missing-blocks`, although blocks 1 to 99 existed nowhere.

**Cause.** The check asked the archive only for the last height of the last gap.

**Fix.** Every gap within the retention period must lie below the duplicate window, and be archived down to its start or to the end of that period.

**Cost.** `approve` reads one block of each archived range.

**Test.** `archive_waives_only_the_retained_blocks_that_it_has` in `crates/morrow-recovery/tests/stored_blocks.rs`.
