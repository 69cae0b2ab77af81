# A state file of release 0.1.0 or 0.2.0 acknowledged payments that a generation had excluded

A model that tested upgrades found it. A recovery of 0.4.1 had abandoned the block of two payments. After the upgrade's generation, `reconcile` counted both as paid.

**Cause.** The rows were compared with the `kept_segments` only if an anchor was excluded, and formats 1 to 3 have no anchors. Reading the log again never removes a row.

**Fix.** Every row is compared. An excluded one, and an undecided one that the cursor has yet to read, becomes an attempt until the log shows it or lacks it. Such a payment is reported as unknown, and never as lost, if its id may be in skipped blocks. Applying that to the payments that a generation withdraws by height was wrong, as the payments' simulation showed.

**Options.** Withdrawing every row after the first doubtful one, as for a file on an abandoned branch, would drop proven payments and their receipts.

**Cost.** One read of all rows at such a generation. If the log is pruned, an old row whose slot overlaps a bound is unknown until an archive supplies its block.

**Open.** If release 0.3.0 or later has already read the log again, an undecided row stays paid, because the file does not record which rows that read has confirmed. That needs a recovery within the lifetime of the payment's id.

**Test.** `row_without_an_anchor_is_lost_only_once_the_log_lacks_it`. The expected failure `known_issue_abandoned_row_without_an_anchor_is_withdrawn_after_a_read_of_the_log` shows what stays open.
