# One sync before a vote leaves

The [vote serial](vote-serial.md) has since brought a second sync back, and closed what remained here.

## Problem

The vote log's watermark tells damage from a torn tail, and becomes durable one sync after the records that it covers. Release 0.4.0 closed that gap with a second sync before
each vote. But Δ allows for one. With 1 ms links and 90 ms syncs, seven validators had a p99 of 7 s and failed up to 20 views in 25 s. Release 0.3.0 had 1.5 s, and failed none.

## Options

| Option | Verdict |
|---|---|
| One copy and one sync, as in 0.3.0 | A power cut and one flipped bit let the validator forget a vote. |
| Count every invalid tail as lost state | A power cut of over f validators would halt the network. |
| Two files | Two syncs, or a second thread. |
| **Two copies in the halves of one file** | Chosen. One sync covers both, and each copy keeps the old framing, so one reader opens every release's log. |
| Also sync the watermark in the background, in a file of its own | Not built. The vote's own certificate is synced one round later, and covers it. |
| Overlapping syncs | Not built. Consecutive groups share a page, and so would still wait for each other on a real disk. Only an injected delay would gain. |

A start takes the longer copy. Damage below a watermark still counts as lost state, even if the other copy is intact: one overwritten range can cover the tail of the first copy and
all of the second. The copies are eight bytes out of alignment, so a deduplicating volume cannot store them once.

**What remains.** A vote is forgotten if power fails before the next sync, and separate faults then damage that vote in both copies and nothing before it. No design with one sync
can detect that, because an ordinary torn write leaves the same bytes.

## A wrong guess

I expected that to be all. The new simulator check, with a link and a sync of 93 ms together, still failed with f validators down. Each prune floor started a sync of its own, for which
nothing waited, and the next vote queued behind it. The floor is now written with the next record. A vote can still queue behind the sync of an earlier vote or certificate, or behind a rewrite of the full file.

## Measurements

Seven processes at 2,000 transfers a second, with 1 ms links and every sync delayed by 90 ms for 25 s. The three builds ran side by side, three times.
The simulated runs have f of 4 or 7 validators down, and syncs of 70 to 92 ms.

| Build | p99 in s | Failed views | Simulated runs with a failed or accused honest leader |
|---|---|---|---|
| 0.4.0 | 7.27, 6.86, 6.98 | 20, 19, 11 | |
| Two copies, one sync | 1.54, 1.41, 1.35 | 0, 0, 0 | 21 of 24 |
| Also no sync for a prune floor | 1.48, 1.39, 1.32 | 0, 0, 0 | 0 of 24 |

On three sites, one run each: 80 ms syncs gave 1.34 s against 6.96 in 0.4.0. With f down, 55 ms syncs gave 1.23 against 4.19, and one disk with 100 ms gave 1.52 against 6.71.

A script wrote 600 bytes 400 times on an ext4 volume, three times for each variant. These are the medians in µs.

| One copy, one sync | One copy, two syncs | Two copies, one sync |
|---|---|---|
| 246, 240, 294 | 411, 539, 442 | 263, 284, 270 |

The file takes 2 MiB instead of 1, so that it is rewritten no more often.
