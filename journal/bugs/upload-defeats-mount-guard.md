# `archive upload` began an archive below an empty mount point

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** The node refused its uploads while the volume was unmounted, but the command wrote there. The node then took the directory for its archive, uploaded and pruned. After the mount, no node had those blocks.

**Cause.** Only a node's store had the `MountGuard`.

**Fix.** Every store has it. A command has no data directory, so it reads the marker beside the key. It accepts an empty directory only with `new-archive` or a new key, and writes no marker, which would make a wiped node believe in a change of its directory.

**Rejected.** A node that refuses every store whose coverage lacks its earlier uploads could no longer repair a rolled back store, or one whose `coverage` was deleted as the manual advises.

**Cost.** The command needs `new-archive` for an old key and an empty directory, as a node does.

**Test.** Morrow `start_beside_an_empty_store_denies_no_archived_block_and_begins_no_archive`.
