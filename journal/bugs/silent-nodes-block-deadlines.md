# Three silent nodes kept a payer from using deadlines

A model that tested payments found it by reading.

**Cause.** The first payment with a deadline asks for a block that proves their enforcement. It asked three nodes at a time, in a fixed order, for 5 s each, and a cancelled request started again.

**Fix.** The number of asked nodes doubles every 250 ms.

**Cost.** On a slow link, several nodes send the first chunk of that block, once for each payer.

**Test.** `silent_third_of_the_nodes_delays_the_answer_by_at_most_a_second`.
