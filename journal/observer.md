# The observer and indexed archives

## Problem

Every ledger and auditor read from a validator, whose disk takes 370 GB a day at the reference load. Once all validators had
pruned, no new ledger could start at height 1. Archives held that history, but could be neither imported nor streamed.

## Where it gets its blocks

| Option | Result |
|---|---|
| A validator that does not vote | Not built. It needs an identity key and a place among the peers, and validators would spend their upload budget on it. |
| The client's follower, with its own database and server | Not built. It would repeat the lookup proofs, the quotas and the access rules. |
| **The client's follower, with the validator's storage and read API** | The API depended on the machine for three facts only, which became the trait `Health`. |

The follower did not check `lanes_digest`, because a ledger ignores lane indexes. A stored block needs them, since lookups and a
filled validator read the clock state from them. The check is optional, because the published stream vectors have no lane indexes.

## Pruned sources

Waiting for a pruned block would lose every later block to pruning too, so the observer skips ahead and leaves a gap. A source's
`first_height` has no proof, and believing a huge one would park the observer beyond the end of the log. A claim therefore counts
only together with the verified block at that height. A claim that is too high costs a gap, which a second task fills.

## Speed

Leaves are hashed twice, by the follower and for the stored tree. Sharing the tree would change the follower that every ledger uses,
and was not needed: at a load average of 94 to 182 on 32 cores, 4,000,000 transfers took 6.7, 5.3 and 4.9 s, three times the
200,000/s that it must follow. Live, it used about 2.2 µs of CPU time per transfer, including one client's stream. The validators
reached at most 72,200/s in those runs. In three later ones they reached 191,000, 195,900 and 83,000/s, and the observer was at most
339, 593 and 504 ms behind.

## Archives

`archive receipt` verified every block from the start of the file. An index of transfer keys would add about 20 bytes per transfer,
and could not prove absence unless it was verified in full. Version 2 appends 8 bytes per block instead. A binary search on
timestamps finds the first block that can order the id, and only blocks from there on are verified, so a false index can cause an
error but no false answer. The cost no longer depends on the archive's length. It still covers the 30 s before the id, or the
id's whole range for an absent transfer: up to 2.7 s for 4,000,000 transfers, against 15 to 36 ms in an observer.

## Archives across a change of epoch

An observer stores an epoch's handover before its blocks, and archives had no handovers, so an import waited for a running source. After a
network has ended there is none. Storing the blocks first would have needed no new format, but the observer would then serve them under
the members of an earlier epoch, and a validator would resume that epoch from a filled directory. So version 3 of the archive starts with the handovers.
An archive of epoch 0 is still written as version 2, which release 0.2.0 reads.
