# The shortest copy limited a generation's sender index

A model that tested recoveries found it. One holder came from an older backup, and no idle key could pay afterward.

**Cause.** The import filled only the heights that every copy covered.

**Fix.** Each height comes from the copies that cover it.

**Cost.** A height that only one copy covers rests on that holder. `export-index` prints the heights.

**Test.** `shorter_copy_does_not_limit_the_imported_index` in `crates/morrow-storage/tests/storage/senders.rs`.
