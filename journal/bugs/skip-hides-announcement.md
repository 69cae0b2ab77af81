# `--skip-pruned` passed a cutover's announcement

Found by a model that tested [the announcement](old-release-pays-past-cutover.md) on real processes.

An idle copy with an outdated key file skipped the pruned block, and repeated its successor's payment.

**Cause.** The log has the announcement once, and a skip replaced a proof with the user's word.

**Fix.** Validators keep each sender's last height after pruning. So a derived key that sends nothing else, the *announcer*, now sends the announcement first. A master key already had such an account.
Before a skip, a key file without a successor asks every listed node to count the announcer's transfers. A node refuses alike if it has a pruned transfer and if it lacks the index, so a count for an unused sender tells the two apart.
One node's report refuses the skip, as does one node's claim to have the block.

| Rejected option (reasoned) | Why |
|---|---|
| Announce again within each retention period, or whenever a node has pruned the last announcement | It never ends, and helps only while the successor runs. |
| Read the index for the key itself | It cannot tell an announcement from the payments that a skip is meant to pass. |
| Let only the announcer send it | Every gateway would have to list two senders. Only a key in a token does that. |
| Refuse a skip if no node has the index | A network that has lost its index could never pay again. The user's word remains for that case, as it does for the payments in those blocks. |

**Cost.** A replaced key in a key file sends two transfers instead of one.

**Test.** `outdated_copy_skips_no_announcement`, for a single key and a master key, with a full node list and with one node.

**Still open** if no listed node's index reaches back to the copy's last block, which `known_issue_copy_that_skips_the_announcement_stops_at_the_cutover` shows. A model saw that once, with an observer that had started late, although it had stored the announcement. A binary search for the first indexed height is left to try.
