# A successor's gateway never stored the receipts of its predecessor's files

Found by a model that tested a lead on real processes. After pruning, a repeat got 503 `receipt_unavailable` for ever.

**Cause.** The [earlier fix](gateway-omits-earlier-receipts.md) marked and fetched only the rows of the gateway's own state file.

**Fix.** It does both for each predecessor. With `--no-stored-receipts`, it leaves on the storage of the old key's own gateway.

**Test.** `gateway_of_a_successor_stores_the_receipts_of_its_predecessor`.
