# A recovery needed up to twice the disk space

A model that tested storage, retention and clocks found it. A validator that peaked at 1,800 MiB filled a volume of 2,050 MiB after a wipe.

**Cause.** Fetched history shared its segments with new blocks, so none could be deleted for a whole retention period.

**Fix.** With retention, the blocks of a gap of at least 16 heights go to history segments. The manifest records the highest block of each, and each
is deleted once that block is pruned.

**Options.** Deleting segments out of order does not help while each also holds new blocks. Copying the retained blocks forward mixes ages again, and
so never ends. Neither was built.

**Cost.** The manifest has an optional last field. During a recovery, a sync can cover two files.

**Test.** `retention::recovery_needs_no_more_space_than_the_retention_period` and `power_cut_during_a_recovery_loses_no_synced_block`.
