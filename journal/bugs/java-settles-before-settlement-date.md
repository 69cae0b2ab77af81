# The Java example settled a forward-dated transaction at once

A model that tested the public interfaces found it. The example ignored `IntrBkSttlmDt`, `FrTm` and the method `COVE`, whose funds move in another message.

**Fix.** It refuses the whole message in each case. A date has no time zone, so [the hub's own](java-pays-tomorrows-transaction.md) applies.

**Test.** `test_transaction_that_is_not_due_or_has_a_cover_is_not_paid`.
