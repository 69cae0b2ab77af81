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

## Runs on a loaded machine

`scripts/measure-observer RATE 20 [MEMO_BYTES]` runs four validators, the load generator and the observer on one machine.
These figures are from a release build on a shared 32-core AMD EPYC at a load average of 88 to 182. Times cover the whole command.
Of six runs at 200,000/s, the validators sustained the rate in two, and lacked the CPU time in four.

| Offered load for 20 s | 200,000/s, sustained | 200,000/s, not sustained | 2,000/s | 2,000/s with 4 KiB memos |
|---|---|---|---|---|
| Transfers | 4,000,000 | 4,000,000 | 40,000 | 40,000 |
| Receipts per second, up to the last one | 191,000, 195,900 | 50,400 to 83,000 | 1,940 | 1,890 |
| Lag behind a validator, median | 297, 423 ms | 75 to 126 ms | 14 ms | 75 ms |
| Lag behind a validator, maximum | 339, 593 ms | 504 to 816 ms | 63 ms | 155 ms |
| CPU time, with one client following | 8.0, 8.3 s | 8.3 to 9.1 s | 0.15 s | 1.2 s |
| Peak memory | 189, 190 MiB | 140 to 179 MiB | 27 MiB | 74 MiB |
| Catch up from an empty disk | 3.2, 3.7 s | 4.9 to 6.7 s | 0.20 s | 2.1 s |
| Import an archive | 3.0, 3.4 s | 3.9 to 5.7 s | 0.20 s | 0.95 s |
| Serve the log to `follow` | 1.3, 1.5 s | 2.4 to 3.1 s | 0.08 s | 0.60 s |
| `morrow receipt` | 12 to 29 ms | 15 to 36 ms | 26 ms | 15 to 24 ms |
| `morrow archive receipt` | 0.06 to 1.0 s | 0.06 to 2.7 s | 0.03 to 0.13 s | 0.05 to 0.30 s |

At 200,000/s the observer uses 0.4 cores. It catches up at 600,000 to 1,260,000 transfers a second.
