# A start beside an empty store answered `pruned` for archived blocks

**Found by** a model that tested the archive with a faulty store, once. Another repeated it with an unmounted volume.

**Symptom.** Lookups answered `pruned`, and streams `OUT_OF_RANGE`, which sends an observer past the gap and a payer to `--skip-pruned`. The same fault during a run gave `busy`.

**Cause.** A missing or altered `coverage` looks like a new archive, and only the memory of a run knew otherwise.

**Fix.** The file `archived-heights` in the data directory keeps the covered heights, with their generations. No answer calls them pruned, also at another URL: a first version exempted that, and a model showed a mistyped one answering `pruned`. A read that finds nothing in a directory also asks the mount guard, which covers a wiped node.

**Rejected.** Adding those heights to the coverage would mark them as damaged. The node would write that to the empty store, which `recover prepare` then accepts, and would read the whole archive again once the right store returns.

**Cost.** If the objects are lost and no peer has the blocks, requests for them fail until the operator deletes that file, as the log says. Meanwhile, lookups in heights that were never archived answer `busy` too.

A node that has lost its data directory was [covered later](wiped-node-beside-empty-bucket-answers-pruned.md).

**Tests.** Archive `store_that_finds_nothing_after_a_restart_proves_no_pruning`, and Morrow `start_beside_an_empty_store_denies_no_archived_block_and_begins_no_archive`.
