# After a sibling generation, a paid reference was listed as lost

Found by a model that tested recoveries on real processes.

A generation withdrew a payment, and it was paid again. A sibling with a longer log then replaced that generation, and kept the original. `reconcile` listed the reference as lost for good, and its first withdrawn height missed the replaced generation's blocks.

**Cause.** The list assumed that a withdrawn block never returns, so it took an earlier payment for another use of the reference. The trust table forgets a replaced generation.

**Fix.** The state file records each generation that has replaced a sibling, with the lower first height of the two. Any payment can then be the original of an earlier loss.
Such a loss also no longer [exempts its request from the window](window-refuses-listed-loss.md), which could pay a forgotten original again after a third generation.

**Cost.** Once a reference window has forgotten anything, those losses are `possibly_repaid_payments`. A copy that never entered the replaced generation cannot report its height.

**Test.** `sibling_that_keeps_the_original_payment_ends_the_loss_of_its_repayment` and `loss_in_a_replaced_sibling_does_not_let_a_forgotten_request_pay_again`.
