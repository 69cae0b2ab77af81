# A successor's window made the old key's gateway refuse a repeat

A model that tested [a fix](rebuilt-predecessor-returns-other-receipt.md) found it. The successor's reference window applied before the cutover, to a gateway that has none.

**Fix.** Until the cutover, that window does not concern the key's own gateway.

**Test.** `predecessor_without_a_window_takes_that_of_its_successor_at_the_cutover`.
