# `reconfigure submit` through one node refused a safe change

Found by a model that tested the fixes of storage. No release had this bug.

## Cause

`submit` repeats the [count of the sender index's holders](maintenance-loses-sender-index.md), and an unlisted member could not report its index.

## Fix

`GetMembership` relays the last claim of each peer that is connected and voting. The command uses one only if its list is shorter than the membership, fewer than a quorum have answered, and all answering validators relay the same claim.
If too few are known even then, the refusal asks for the node list.

## Options

At first only the message changed. Skipping the check for a short list would have let unsafe changes pass.
Relaying claims for a full list too failed a test: members that had just been stopped still counted as holders.

## Cost

One more field in the API. With one `--node`, the check trusts that validator, and its claims can be a few seconds old.

## Tests

`safe_change_of_a_pruned_network_is_submitted_through_one_node` and `refusal_for_too_few_answers_names_the_node_list`.
