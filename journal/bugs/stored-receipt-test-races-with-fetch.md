# A test of stored receipts raced with the gateway's fetch

A model that ran the full CI under load saw `stored_receipt_is_found_by_its_reference_without_a_node` fail once. It expected a file's payment to lack its receipt after a short run of a gateway, which [fetches such receipts](gateway-omits-earlier-receipts.md) in the background.

**Fix.** The test makes that check before the first gateway starts, also without a node. Its assertions are unchanged.
