# A batch whose signatures took over four slots ended as unknown

A model that tested keys in an HSM saw it once, with short slots.

**Cause.** Each slot's end expires the ids of the orders that are not signed yet, and that counted as one of four attempts.

**Fix.** With an external signer, a round that has decided an order does not count.

**Test.** `batch_whose_signatures_take_more_than_four_slots_is_paid`.
