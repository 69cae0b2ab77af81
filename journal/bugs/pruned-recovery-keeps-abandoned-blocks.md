# With retention, a generation excluded no block that an earlier recovery had abandoned

A model that tested upgrades found it. Release 0.4.1 had recovered the log from backups, and retention had pruned the first block after that. Every bound in the generation's `kept_segments` was then empty, and `morrow verify` accepted an abandoned receipt.

**Cause.** `read_segments` widened each bound whose header was pruned, and nothing reported that.

**Fix.** Such a bound takes its time from the stored timestamps, which outlive pruning. A report that has the bound outranks those that lack it. If none has it, `propose` refuses without `--allow-unbounded-segments`, and the description has a line with `ACCEPTS`.

**Options.** A stored timestamp has no certificate, and can be that of an abandoned block on a validator that never stored its replacement. A wrong bound would void valid receipts for good. So each approver compares the bounds with its own timestamps, even with `--allow-other-segments`. Reading the bounds from an object store was not built; a fill from an archive does the same.

**Cost.** A pruned bound has no view, so wrong clocks during the recovery can defeat it.

**Tests.** `generation_excludes_the_blocks_that_a_pruned_recovery_has_abandoned` and `recovery_without_a_bound_needs_consent_unless_one_report_has_it`.
