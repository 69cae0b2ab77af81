# An archive's repair stored blocks that retired shares had forged

A model that tested the operator's tools found it on real processes, for validators and for an observer.

**Symptom.** One hostile member with a quorum of retired shares supplied other blocks 1 to 450 to three new archives. Their validators then gave clients the f + 1 headers that confirm a forged receipt, and answered `expired` for a paid transfer.
An observer took such blocks from its first source, although the other three had the true ones.

**Cause.** The repair took one node's stream upward, and checked only its certificates.

**Fix.** An object of a retired key is written only if its last header is confirmed. The repair learns the digests downward, from the handover that the trust table pins, the next stored block or the signed catalog.
It then fetches those blocks again from the same node, at most one directory at a time, so a single honest holder suffices.
Where no chain reaches, it fetches upward as before, and asks for each object's last header. A validator needs it from f + 1 peers, and an observer asks a follower of all its sources.

| Other option | Why not |
|---|---|
| Only f + 1 headers | Often one bank alone has an archive. |
| Only the hash chain | One lost block would hide all earlier ones of its key. |
| One download, with the blocks in memory | A directory has 4,096 blocks of any size. |
| Write the objects first, and catalog them once they are confirmed | A repair and `recover prepare` take uncataloged objects from the store. |
| Request only headers | It needs a new message, which 0.5.0 would not answer. |

**Cost.** The repair downloads the blocks of retired keys twice. Below a block that no node has, it takes none that fewer than f + 1 peers store. On real processes, a single holder that had lost heights 176 to 200 no longer supplied 1 to 175, and two holders did. An archive that 0.5.0 has filled is not checked again.

**Open.** `archive upload`, `observe --import` and the objects in the node's own store still need only their certificates, as in [any offline verifier](retired-shares-forge-old-receipts.md).
They have no nodes to ask, and a required hash chain would refuse every file below a lost block or before the next file has arrived.

**Tests.** `repair_takes_no_forged_block_from_one_peer`, `one_honest_holder_fills_and_repairs_an_archive_beside_a_forger` and `blocks_below_a_lost_one_need_more_holders_than_can_be_hostile`. Both of the finder's scripts pass.
The expected failure `known_issue_supplied_file_puts_no_forged_block_into_an_archive` shows the open case.
