# Retired shares forged receipts at their own heights (open for offline verifiers)

A model that read [the design of fresh keys](../fresh-group-keys.md) found it. A height selects its key, so a quorum of retired shares can certify another header for any height below their handover.
One listed node with those shares made a client with a current genesis file accept it.

## The fix

Both clients accept such a header only with a hash chain to an *anchor*: the handover that the next trust row pins, or a header that f + 1 listed members serve. That covers submissions, lookups, listings, searches and followers, and so gateways, observers, the sink and ledgers.

| Case | Requests |
|---|---|
| Within 16 blocks of an anchor, as every receipt around a handover is | The headers in between, from one node |
| A single older header | That header from f + 1 members |
| A follower | One header from f + 1 members for up to 1,024 blocks, and the headers in between from one node |
| Too few members store it | Every header from the handover down. Each range verifies at once, so nodes can take turns, and the digest of every 1,024th header is kept. |

`StreamBlocks` has the new field `is_header_only`. Earlier validators ignore it and send whole blocks, so a range shrinks while it takes over a second.

Three mistakes were found on the way. An observer probed a later block with a follower of one source, and a lone source is trusted. A search confirmed each header within the second that the other nodes get once f + 1 have pruned it, which no long chain fits.
And a submission confirmed a header before it had matched the receipt to its transfer, so any validator could have made the client open f + 1 connections for each answer.

**Cost.** The first read of a retired block needs up to two more rounds of requests. From a single holder, it needs all headers up to the handover: a follower waits, and other reads fail after 15 s and continue when repeated.
A header of an archived block costs its node a read of the archive, so a follower of archived history about doubles those reads. A block that fewer than f + 1 members store, below a gap in every node's log, can be read only from a node that is listed alone.

`follow` read about 2,900 empty blocks of a retired key from four real validators, in three alternating runs on a busy machine. A debug build of this client took 6.9 to 8.2 s, against 6.7 to 6.8 s for release 0.5.0. From validators of 0.5.0, it took 5.4 to 6.1 s, against 4.7 to 5.7 s.
With two listed nodes, one of them paused, it took 15 s, which includes two waits of 5 s.

**Tests.** `history.rs` in `morrow-client`, and `test_history.py`. Following 500 retired blocks takes under 100 calls.

## The first attempt

I first made `check_header` require, for a height of a retired key, the same header from f + 1 listed nodes whose members have not left. That refused the forged receipt. It failed in three other ways.

| Following 500 empty blocks of a retired key, from mock nodes on loopback, one run each | Before | With the check |
|---|---|---|
| 4 nodes | 0.46 s, 1 call | 27 s, 1,074 calls |
| 31 nodes | 0.46 s, 1 call | 42 s, 6,036 calls |

- After the first refresh, a new ledger would read the history at under 20 blocks a second. At 150 members, each block costs 50 streams, whose first message has up to 32 KiB.
- `one_reachable_node_of_a_running_network_suffices` failed. A bank that reaches only its own validator, or a block that only one archive still has, would give no receipt at all. Accepting after a timeout would return the forgery exactly where the honest nodes have pruned.
- It does nothing for `morrow verify` or any other offline verifier, and a header's source is known only from the node list.

The hash chain answers the first two points.

## What is open

`morrow verify` and other offline verifiers have nobody to ask, which `known_issue_offline_verifier_refuses_a_forged_receipt_of_a_retired_key` shows. The current key must certify the history.

1. Validators keep a Merkle mountain range over all header digests, and each header commits to its root. That changes the header, so it needs a protocol version. Old logs get their root once, from f + 1 holders of the headers.
2. A trust row already pins its handover's header, and so would pin the root of all earlier heights.
3. A receipt below the last row gains a path to the root of the next row: about 25 digests for a year of one-second blocks. One holder can prove it, online or offline. Validators must keep 32 bytes for each pruned block.
4. A follower needs one path for each stretch that it buffers, because headers are chained.
5. A stored receipt has no path, so its holder fetches one after each change of keys, or keeps the proof that it had the receipt before.

That is a new header, receipt and API version, with both clients and the archive. Until then, only the erasure of retired shares protects an offline verifier.

## Why no verifier of today's files can close it

An offline verifier has a receipt and a genesis file. Take a retired key, and two receipts R and R' with different headers at one of its heights.

1. The log has R, and the holder of the retired shares has forged R'.
2. The log has R', and that holder has forged R.

BLS signatures are deterministic, so each receipt has the same bytes in both executions. The genesis files differ only in digests of later headers, such as `previous` of the next row. Relating those to the receipt takes every header in between, which the verifier lacks.
So it accepts both receipts or neither. Refusing both would void every stored receipt at each change of members.

A digest of each header in the genesis file would decide it, but its 16 MiB hold six days of one-second blocks. **A fix is left to try:** the accumulator above, with peer protocol 7. It cannot help a stored receipt whose holder fetches no path.
Today, `morrow receipt` confirms such a receipt online.
