# A block's returned holder was asked again only after minutes

A model that tested large networks found it by reading. In a test of 150 validators, a round of refusals took 257 s.

**Cause.** The retry delay, up to 2 s, followed every failure, and a round asks n - 1 peers in turn.

**Fix.** The delay is divided by (n - 1) / 3, so a round waits for 6 s at most, as it did with four validators. One delay at the end of each round was rejected, because the requests would leave in bursts, and small networks would jump sooner.

**Cost.** Each of up to 12 blocks that nobody supplies now causes 25 requests a second at 150 validators. Each peer gets as many as in a network of four.

**Test.** `round_of_refusals_takes_no_longer_in_a_large_network`.
