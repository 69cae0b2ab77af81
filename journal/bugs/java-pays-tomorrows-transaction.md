# From 10:00 UTC on, the Java example settled the next day's transaction at once

A model that tested the [first fix](java-settles-before-settlement-date.md) found it. That fix took today's date at UTC+14, so that no bank's own day would be refused.

**Fix.** The date counts in the host's time zone, which the error names. A wrong refusal can be repeated, but an early payment is final.

**Test.** `test_transaction_that_is_not_due_or_has_a_cover_is_not_paid`, with a zone in which it is about noon, and with UTC-12, where the date is always earlier than at UTC+14.
