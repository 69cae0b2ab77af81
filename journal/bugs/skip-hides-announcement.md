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

**Second fix.** The first asked only from height 1 and from the cursor, and skipped if nobody knew. A model saw it miss an announcement that an observer had stored, because that observer had started late.
A binary search now finds where a node's index resumes after a gap, for two gaps. The skip is refused unless f + 1 listed nodes, or one of a short list, have ruled out every skipped height.
That was first rejected, because a network that has lost its index could never pay again. Nothing can prove the absence there, so that case has a confirmation of its own, `--assume-no-successor`, which fails wherever it is not needed.

**Cost.** A replaced key in a key file sends two transfers instead of one. A skip without the index needs a second flag.

**Test.** `outdated_copy_skips_no_announcement`, for a single key and a master key, with a full node list and with one node.

`transfer_is_found_on_either_side_of_any_gap_in_an_index` tests the search, and `archives_and_receipts_resolve_attempts_in_pruned_blocks` the refusal.

**Still open** if [an earlier release has passed the announcement](window-forgets-announcement-before-upgrade.md), and no listed node has the index of its block. `known_issue_copy_that_skips_the_announcement_stops_at_the_cutover` shows that.
The converted file and every answer then equal those of a key that was never replaced. Refusing both would stop, at the upgrade, each key with a window or a token on a network whose first blocks have no index.
