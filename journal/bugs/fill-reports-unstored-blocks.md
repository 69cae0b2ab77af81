# A fill reported blocks that it had skipped

A model that tested the operator's procedures found it. On a directory that had pruned heights 1 to 20, `observe --fill-validator` printed that they
were stored.

**Cause.** Heights below the first retained one are no gap, and the command never checked its result.

**Fix.** The command refuses a range that starts below the first retained height, and checks for gaps before it reports. An import warns about the
blocks that it skips.

**Options.** Lowering the first retained height would undo pruning, which segment starts and tombstones record too.

**Cost.** None.

**Test.** `export_skips_a_leading_gap_and_fill_refuses_a_pruned_one`.
