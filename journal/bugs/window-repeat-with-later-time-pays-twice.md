# A request with a later time got a receipt, and its own retry was paid again

Found by a model that recorded a history on real processes.

**Cause.** A request got a payment's receipt if it was created up to a window after it. That payment was then forgotten while the request was still within its own window.

**Fix.** With a window, a request that was created over five minutes after the payment conflicts.

**Cost.** A hub that stamps each resend gets conflicts instead of receipts after five minutes.

**Test.** `request_never_gets_the_payment_of_another_use_of_its_reference`, which had expected the receipt after nine minutes.
