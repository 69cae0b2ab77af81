# Retention pruned blocks whose index was not on disk

A model suspected it from the code, and another proved it with a storage test. A new key then had no listing at that validator until peers supplied the index.

**Cause.** `find_first_unindexed` counted the entries in memory, which a restart loses, and at a start every file with the name of a run. The gate for wipes had the reverse gap: it ignored expired blocks that were not yet indexed.

**Fix.** Only runs on disk count, and only if their header and last page verify. Reading every page would make a start grow with the history, so damage in between is found later, and repaired from peers. The gate counts the index of all stored blocks.

**Cost.** A start reads one more page of each run.

**Test.** In `senders`: `start_does_not_prune_the_blocks_of_a_truncated_run`, `entries_that_are_only_in_memory_do_not_allow_pruning` and `expired_blocks_that_await_the_index_count_as_history`.
