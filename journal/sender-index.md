# Listing one sender's transfers

## The problem

To show that a reference is unpaid, a client needed a local file or every bank's traffic: 290 GB for each day at 20,000 transfers a second.
Each shortcut around that paid twice in a model's review: `--skip-unread`, and a start at the clock of `keygen`. Retention also stopped keys that paid rarely.

## The index

| Option | Verdict |
|---|---|
| Enforce references in the sequencer | 41 GB a day, and a disk read on the critical path |
| Filter the key pages by the id's second | A key hashes the sender with the id, so this reads every transfer of that second, and misses random ids |
| Sender pages inside each block | A sort before the block's sync, nothing for stored blocks, and 86,400 reads for each day of a listing |
| A chain from each transfer to the sender's previous one | A table of 10 million accounts in memory |
| **Sorted runs, derived in the background and merged** | Nothing on the write path. Old, repaired and late blocks all take the same path, and a damaged run is built again |

Only the last was built; the others were rejected by these sums. An entry names a group of 16 transfers, which is what a receipt reads, so a bank's
adjacent transfers share one. A listing checks the sender of each transfer, so the 48-bit prefix affects speed only.

I first planned that listings scan the blocks that the indexer has not reached. With 150 gateways, each validator would then read every new block
50 times. Now the first listing of a block adds it to the in-memory tail.

## Heights, not id times

The plan was to list a range of id times. But an id can be ordered long before its time while block time lags, and a range of times has no exact
cursor. A range of log positions needs no rule about clocks, and also finds ids with any time, which is how a file notices payments that it cannot explain.

## Agreement

Taking receipts from f + 1 validators costs 50 times the bytes. One source sends them, and the others only count: receipts that are valid, distinct and
in the range cannot match an honest count unless they are all. If too few members can count, the client downloads blocks, so that one validator or
an observer still suffices.

## Pruned blocks

Without the clock of `keygen`, a new key looks like a restored one, and would be refused on every network that prunes. Keeping the whole index
for ever costs 24 GB a day. A merge therefore keeps only each sender's last pruned height, which grows with the accounts and not with the traffic.
For that to help an idle key, its cursor must pass its own last payment, so `submit` reads the log once more before it exits.

## The current members

Clients used to learn the epoch from the claimants. "A header later than the id's range" is not enough either: for an old id, two hostile founders
can show such a header from epoch 0. So the header must be recent by the client's clock, or the highest that two thirds of the listed validators send.

## Implementation details

`ListTransfers` finds one sender's transfers through an index that a low-priority thread derives from synced blocks, so no vote or receipt waits for it.
The latest entries are in memory, about 4 MiB. They are written as a sorted file after 262,144 entries or 256 blocks, and 16 files are merged into one,
up to 940 MB. A listing does one binary search in each file of its range, about 50 for each day at 20,000 transfers a second.

Blocks without an index, such as those of an earlier release, are indexed from the newest downward at up to 500,000 transfers a second. Until then
a listing reads them whole. While a volume with retention is low on space, they are indexed from the oldest upward, so that they can be pruned.

The scrub reads every page, from the lowest file upward, and the periodic check notices a deleted or truncated file. Such a file no longer counts as a copy for `/safez`,
and its heights are indexed again or fetched. A file that a read fails on is logged and kept. Its intact pages still answer for pruned blocks, and it returns to full use once that read succeeds.
A start replaces a file that reaches above the stored blocks with its part below them, because a network that has lost those blocks reuses their heights.
The original stays unused as `NAME.unconfirmed` until other files cover its heights.

A validator that lacks both blocks and their entries, such as after a wipe or as a joiner, fetches the entries that f + 1 peers hold, also below a gap, at up to 1.6 MB/s. It needs the answers of 2f + 1 peers, or f + 1 that agree,
so f liars can neither hide a sender nor add one. Each of those peers sends 16 bytes a sender. They may differ in a sender that has also paid in later blocks. Until that ends, the validator fails [`/safez`](../docs/operate/operations.md#taking-a-validator-down).
