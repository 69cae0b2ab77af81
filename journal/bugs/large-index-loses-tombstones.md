# A large sender index was deleted instead of reduced

A model that tested storage, retention and clocks found it. With synthetic index files for two hours at 20,000 transfers a second and only 1,024
senders, the oldest pruned run was deleted.

**Cause.** Only a merge reduces a run to tombstones, and two large runs exceeded the merge limit. Their ordinary entries then counted against the
limit on tombstones.

**Fix.** Adjacent pruned runs merge whatever their size. Only a merged run with over 134 million tombstones loses any: those of the oldest quarter of
its heights.

**Options.** Reducing each run alone would count a sender once per run, and so reach the limit with far fewer senders.

**Cost.** A merge of pruned runs can write about 3 GB, and waits while the volume lacks room for it.

**Test.** `senders::pruned_runs_of_the_largest_size_become_tombstones`.
