# A lost payment got the receipt of another use of its reference

Found by a model that tested the fixes of the state file on real processes.

A generation withdrew two uses of one reference. The first repeat was paid, and the second got its receipt and left the list of losses.

**Cause.** A [fix](window-refuses-lost-payment.md) had stopped the window during a generation's gap, so all creation times in the gap compared as equal.

**Fix.** A row that the file has sent keeps its request's creation time, and a request more than a window from that conflicts. Its loss moves to `possibly_repaid_payments`. A row from the log is compared without skipping the gap.

**Cost.** The second use needs another reference, and another copy answers an old repaid request with a conflict.

**Open.** A copy that knows a late payment only from the log still gives its receipt to an equal request that was created within a window of that block. The simulation does not check lookups of a reused reference once a generation has withdrawn one of its uses.

**Test.** `late_repayment_does_not_answer_the_next_use_of_its_reference`. The expected failure `known_issue_late_payment_from_the_log_does_not_answer_the_next_use_of_its_reference` shows what stays open.
