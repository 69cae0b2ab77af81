# A validator was whole without a peer's isolated range

**Found by** a model that tested the operator's procedures on release 0.3.0.

**Symptom.** One peer had heights 30 to 60 back from an archive. A wiped validator without a retention period never asked for them, and counted them as pruned by every peer.

**Cause and fix.** It asked only for the two ends of its gap. A refusal now names the next block that the peer holds; see [the damaged peer](recovery-skips-held-blocks.md) for the options and the cost.

A range that was abandoned is asked for again only after a restart. Reopening it whenever a peer claims a block in it would let one liar make validators not whole at will.
A peer that gets such blocks later is protected by [its own `/safez`](safez-last-copy.md).

**Test.** Core `blocks_between_the_gaps_of_one_peer_are_fetched`.
