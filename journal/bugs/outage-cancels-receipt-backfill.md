# A short outage made a gateway give up earlier receipts

Found by a model that tested the [fetch of earlier receipts](gateway-omits-earlier-receipts.md) on real processes. For 5 s, a first gateway reached only a validator that had pruned the block. It never asked the others.

**Cause.** The blocks counted as pruned if no node that answered had them, and that result was stored.

**Fix.** It needs the answer of every listed node. Otherwise the gateway tries again, after 15 s and then up to an hour. Such a retry requests no receipt unless a node reports its block.

**Option (reasoned).** A quorum's answers would end the retries beside a node that is gone, but the silent ones may be those with long retention periods.

**Test.** `earlier_receipt_is_not_given_up_while_a_listed_node_is_unreachable`.
