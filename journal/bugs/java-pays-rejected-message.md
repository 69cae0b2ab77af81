# The Java example paid a message that it had reported as RJCT

Found by a model that tested the example on real processes. A receiver was not allowed, so the report said `RJCT`. The operator allowed it, the same message arrived again, and was paid.

**Cause.** The example proved only that no earlier request could pay. A refusal by a limit is stored nowhere, and limits change.

**Fix.** A refused transaction is `RJCT` only once block time has also passed its deadline, and otherwise `PDNG` with the cause.

**Rejected option (reasoned).** A file of rejected UETRs would bind only one hub, and only until that file is lost.

**Cost.** A refused transaction without a `RjctTm` stays `PDNG`.

**Test.** `test_refusal_is_a_rejection_only_if_every_gateway_lacks_the_payment_after_the_slot`.
