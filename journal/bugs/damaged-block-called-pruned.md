# A damaged block was reported as pruned

Found by a model that tested the clients and connectors.
A validator had started after its peers pruned their oldest blocks. When one of its recent blocks was damaged, `follow` ended with `OUT_OF_RANGE`, although the block was repaired a moment later.

## Cause

One flag said that no peer has the missing blocks. It came from a status snapshot, and was applied to gaps that storage found afterwards.

## Fix

Validators and observers give the API the heights that no source has. A block stream reports a gap as pruned only if those heights cover it.
A lookup answers `pruned` only if they cover every gap, and the gaps are the same before and after the search. Otherwise the client gets `UNAVAILABLE` or `busy`, and retries.

Comparing counts would fail once the validator's own retention removes part of a gap. The cost is a second search for a lookup that ends in such a gap.

## Tests

`gap_with_a_damaged_block_is_not_pruned` in `morrow-node`. The scripted test `history_that_every_peer_has_pruned_does_not_count_as_missing` compares the heights with storage.
