# A wipe that `/safez` allowed destroyed the last copy of blocks

**Found by** a model that checked recorded histories against the promises of release 0.3.0.

**Symptom.** One validator kept every block, and its peers pruned. After its wipe, no validator had the receipt of an acknowledged transfer.

**Cause.** Each peer was whole by its own retention period, and no claim said which blocks that meant.

**Fix.** A health claim carries an inventory: the retention period, and up to 16 ranges each of blocks, indexed heights and handovers. Plain `/safez` needs f + 1 peers in service
that claim all of this validator's retained blocks, with a period at least as long. `/safez?operation=restart`, the metric and the status field leave that condition out.
The plain form is the strict one, because the manual of 0.3.0 tells operators to use it before a wipe.

| Option | Why not |
|---|---|
| Make the holder of a last copy not whole | It would block every member's restarts. |
| One peer's claim | That peer may lie. |
| Compare first heights | Validators with equal periods prune at other moments, and a store can have gaps. |
| Compare only the present ranges | A peer with a shorter period can prune while the wiped validator is still fetching. |

**Cost.** A member whose period fewer than f + 1 peers match never passes plain `/safez`. Its scripts must ask for a restart, and it must export an archive before a wipe.
A claim grows by about 50 to 70 bytes.

**Tests.** Core `wipe_needs_an_honest_peer_that_keeps_every_block` and `longer_retention_of_peers_does_not_replace_their_pruned_blocks`;
morrow `validator_with_the_longest_retention_may_restart_but_not_wipe`.
