# A recovery ignored objects without a coverage

A model that tested the archive found it. After the loss of every disk and archive key, and the documented deletion of `coverage`, a generation kept no block, although all stores had the whole log.

**Cause.** `recover prepare` took a missing coverage for an empty archive.

**Fix.** It lists the store, and reads the objects themselves, which their certificates prove. The coverage only adds heights that must not be missing.

**Rejected.** Rebuilding the catalogs first writes to the only copy during a disaster, and needs the key. Only refusing would also stop every recovery after a crash between an upload and its coverage.

**Cost.** `prepare` lists the latest directories, and reads each object of the last duplicate window twice.

**Test.** `objects_are_restored_without_their_coverage_and_catalogs` and `failed_request_is_not_taken_for_damage` in `crates/morrow-archive/tests/object_store/restore.rs`.
