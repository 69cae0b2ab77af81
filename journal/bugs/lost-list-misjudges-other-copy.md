# `reconcile` omitted, or kept listing, a loss that it knew only from the log

Found by a model that tested failover copies on real processes. A withdrawn `INV-1` left the list when `inv-1` was paid. With a replaced key, it stayed lost although the successor had paid it again.

**Cause.** Such a loss has no reference. It was compared by its tag, which all spellings share, and not at all with a successor's payments, which have other tags.

**Fix.** The loss keeps its transfer. It leaves the list only if the signature fits the repayment's reference, or, if that is unknown too, if the contents are equal. Otherwise it is possibly repaid, as is a predecessor's once the successor has paid anything.

**Option (reasoned).** Searching all later payments for equal contents would settle more entries, but every `reconcile` would read them all.

**Limit.** The state file that sent a payment lists it by name. Another one misses it if it knows neither spelling and their contents are equal, or if release 0.5.0 has stored the loss. By reading, it keeps listing a spelling that had its own id and is repaid under the shared one.

**Test.** `loss_without_a_reference_stays_listed_when_another_spelling_takes_its_tag` and `loss_without_a_reference_may_be_repaid_once_the_successor_has_paid`.
