# With a long block interval, a client accepts a recently abandoned receipt

Found by a model that tested the [check of old receipts](abandoned-receipt-hides-listed-payment.md). It stayed open at first. The defaults are not affected.
With 10 s blocks and Δ = 100 ms, three validators recovered from backups while the fourth was cut off. Both clients then found a lost payment whose block was 6 to 10 s old, in 5 of 5 runs, and refused it at 21 s.

## Cause

Clients assume that no recovery completes within 30Δ or two block intervals, whichever is longer. A recovery waits only 30Δ. By reading, followers share the fault, as does a client that has not yet learned of a lower Δ.

## Options

None was built. A limit of 30Δ alone, for blocks and for cached surveys, looks sound. But with a very small Δ, a survey would expire before it is used, so the check must first take its result directly.

## Test

`known_issue_abandoned_receipt_within_two_long_block_intervals_is_refused` is expected to fail.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
