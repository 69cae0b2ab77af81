# Wipes lost the index of pruned senders

**Found by** a model that tested storage, retention and clocks on release 0.3.0.

**Symptom.** Three of four pruning validators were wiped in turn, each after `/safez`. A new key and an idle key could then no longer pay.

**Cause.** A client needs f + 1 validators to confirm that its key has no transfer in pruned blocks. Each derived those tombstones from its own blocks, and nothing transferred them.

**Fix.** Plain `/safez` needs 2f + 1 peers whose index covers this validator's. And a validator fetches the tombstones of every height that it neither holds nor can fetch, page by page,
which also covers failed disks, joiners, long outages and damaged files.

Nothing certifies an absence, and honest pages can differ, because a tombstone above the requested range hides whether its sender paid within it. For each sender, the validator takes
the (f + 1)-th lowest height among the answers, with 0 for an absent sender. That is at least one honest value, so no transfer is hidden. It accepts the height only if f + 1 answers are
at least as high, so no sender is invented. Any 2f + 1 answers satisfy that, and so do f + 1 equal ones.

| Option | Why not |
|---|---|
| Copy one peer's files | A liar omits a key. This validator and f hostile ones then confirm a count of zero, and the key pays twice. |
| Each sender's maximum over f + 1 peers | It hides nothing, but one liar can block chosen keys and fill the disk. |
| One download, and f + 1 equal digests | Honest digests differ whenever peers have pruned at other heights. |
| Operators back up the files | It does nothing for joiners. |

Two related changes: a listing reads a stored block instead of stopping at a tombstone, because an archive can bring blocks back under a fetched one. And with a short retention period the newest entries
are written sooner, because a restart lost those that were only in memory once their blocks were pruned.

**Cost.** A recovery downloads 16 bytes for each sender from each of at least f + 1 peers, at up to 1.6 MB/s. By calculation, a million senders take about 10 minutes at 150 validators, and the limit of 134 million about a day.
We did not measure those sizes. A peer serves at most 256 KiB/s. A download waits while fewer than 2f + 1 peers answer and no f + 1 of them agree. An index that at most f peers still hold cannot be restored.
The simulator runs no indexer, so only the tests below cover this exchange.

**Tests.** Types `two_liars_neither_change_a_page_nor_block_three_honest_ones`; storage `tombstones_of_a_peer_replace_the_index_of_absent_blocks`;
core `wipe_needs_a_quorum_of_peers_with_the_index_of_pruned_blocks`; morrow `new_key_pays_after_every_validator_was_wiped_with_pruned_history`.
