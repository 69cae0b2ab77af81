# On a recovered log, a state file lost the receipts of kept payments

A model that tested upgrades found it. A payment shortly before the backup was reported as lost, and its stored receipt was deleted.

**Cause.** A converted row has no block time, so its whole slot had to lie in one segment. The first row that failed this was withdrawn, with every later one.

**Fix.** The time comes from the stored receipt, which makes the test exact. An undecided row below a kept one stays.

**Test.** `stored_receipt_proves_that_a_converted_row_is_kept`.
