# A recovery took an unmounted archive for an empty one

A model that attacked the fixes of the archive found it. With restored data and an empty mount point, `prepare` succeeded, and the generation withdrew an archived payment.

**Cause.** Only uploads checked the marker `archive-directory`.

**Fix.** `prepare` and `approve` check it too. If the data directory is empty or pruned, `prepare` also refuses a store without objects, unless it gets `--abandon-archived-up-to 0`.

**Rejected.** Refusing every empty store would stop each young network, and would not help a wiped validator that has already uploaded its peers' blocks below the mount point. That case remains undetected.

**Cost.** None.

**Test.** `prepare_does_not_take_an_empty_mount_point_for_the_archive` in `crates/morrow/tests/node/generations/procedure.rs`.
