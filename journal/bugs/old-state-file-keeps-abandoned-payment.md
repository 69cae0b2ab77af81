# A state file of release 0.1.0 or 0.2.0 acknowledged payments that a generation had excluded

A model that tested upgrades found it. A recovery of 0.4.1 had abandoned the block of two payments. After the upgrade's generation, `reconcile` counted both as paid.

**Cause.** The rows were compared with the `kept_segments` only if an anchor was excluded, and formats 1 to 3 have no anchors. Reading the log again never removes a row.

**Fix.** Every row is compared. An excluded one, and an undecided one that the cursor has yet to read, becomes an attempt until the log shows it or lacks it. Such a payment is reported as unknown, and never as lost, if its id may be in skipped blocks. Applying that to the payments that a generation withdraws by height was wrong, as the payments' simulation showed.

**Options.** Withdrawing every row after the first doubtful one, as for a file on an abandoned branch, would drop proven payments and their receipts.

**Cost.** One read of all rows at such a generation. If the log is pruned, an old row whose slot overlaps a bound is unknown until an archive supplies its block.

**After a read of the log.** If release 0.3.0 or later had read the log again, an undecided row stayed paid, because the file does not record which rows that read has confirmed.
A named row whose slot spans the recovery that starts its segment now becomes an attempt that needs a proof. A repeat gets that from the validators, and `reconcile` from an archive or a receipt.
Reading the log again instead would stop the whole key once those blocks are pruned. The cost is that a kept payment of that slot without a stored receipt is unknown until then.

**Test.** `row_without_an_anchor_is_lost_only_once_the_log_lacks_it` and `abandoned_row_without_an_anchor_is_withdrawn_after_a_read_of_the_log`.
