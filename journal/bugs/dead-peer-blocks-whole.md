# One dead peer kept a wiped validator out of service

**Found by** the model that designed the [states of missing blocks](../fresh-height.md#history-that-peers-have-pruned), by argument. A scripted test shows it.

**Symptom.** A wiped validator with a longer retention period than its peers stayed out of service for as long as any peer was down or withheld its refusal. One fault then counted as two.

**Cause.** In service required whole, and whole requires every peer's refusal of each absent block.

**Fix.** "Whole" stays false, because the absent peer may hold those blocks and nothing can show otherwise. Service no longer depends on it: a validator is in service if each block that it lacks is lacked by a quorum,
no reachable peer supplies it, and f + 1 peers are whole. Ordering needs no such block. This became safe once [`/safez` protected last copies](safez-last-copy.md) by itself.

**Cost.** `/safez` can succeed while `morrow_whole` is 0 and `morrow_unavailable_blocks` is positive.

**Test.** Core `stopped_or_lying_peer_does_not_keep_a_wiped_validator_out_of_service`.
