# With a reference window, a request got the receipt of another payment

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A standing order reused its reference 12 minutes into a window of 10, got the first receipt, and was never paid. Later, a repeat of the first request got the receipt of a third.

## Cause

Nothing compared a request's creation time with the time of the recorded payment.

## Fix

A payment or a lookup conflicts if the two are over a window apart, allowing a slot for a late payment. It also conflicts if the request's own payment may be forgotten and the recorded one is over ten minutes later,
which is the shortest window, or if the state file has another payment of the reference that may be the request's.

A review of that fix found that a payment's time is not enough: after a generation, two lost uses of one reference are repeated within minutes. A row that the file itself has sent therefore keeps its request's creation time, in 8 bytes.
Another copy knows only the payment's time, and has [stricter limits](repeated-loss-gets-other-receipt.md).

## Options

A bound of five minutes would refuse a retry with a fresh creation time, even without a window. With one, it [proved necessary](window-repeat-with-later-time-pays-twice.md).

## Cost

A reused reference conflicts until its earlier payment is forgotten.

## Test

`request_never_gets_the_payment_of_another_use_of_its_reference`, `late_repayment_does_not_answer_the_next_use_of_its_reference`, and the simulation's lookups of reused references.
