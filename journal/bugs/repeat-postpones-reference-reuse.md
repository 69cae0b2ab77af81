# A repeat at another gateway postponed the reuse of a reference

Found by a model that tested reference windows on real processes. With a window of ten minutes, a new use conflicted 20 minutes after the payment.

**Cause.** A repeat appends a payment from the log again, with its reference. The window forgets only a prefix of the rows, so that row lasted as long as the payments of the repeat's time.

**Fix.** A search removes a row whose id expired before the time up to which payments are forgotten, unless its file is unfinished. The window refuses every request that can own it.

**Failed first.** Only hiding the row let a later payment of its tag cover it, and the simulation found a loss that was not listed, at seed 1050.

**Test.** `repeat_at_another_copy_does_not_postpone_the_reuse_of_a_reference`.
