# The Java example settled a forward-dated transaction at once

A model that tested the public interfaces found it. The example ignored `IntrBkSttlmDt`, `FrTm` and the method `COVE`, whose funds move in another message.

**Fix.** It refuses the whole message in each case. A date has no time zone, so it counts from its start at UTC+14, and no bank's own day is refused.

**Test.** `test_transaction_that_is_not_due_or_has_a_cover_is_not_paid`.
