# A slow validator that every quorum needs

## Problem

On 150 machines, `inflate-delays+repeat-shards` nearly stopped receipts for 23 s. Views went on, and 100 honest validators sequenced each block at once. The last one, whose host took half of its time, needed 13 s for one block and 8 s for the next.

The guess was that it had switched to downloads. Its counters showed otherwise. It was five blocks behind when the attack began, and downloaded only 6 MB. It then fetched 39 MB of single batches and received 3.6 MB of snapshots,
so it had lost its connections. Blocks that are not durable cannot be downloaded, and none could become durable without it.

## Reproduction

A partition from 1.5 to 6.5 s, an attack from view 8, and a constant delay of the bulk data for one validator. `crates/morrow-sim/tests/needed_validator.toml` is a small version.
Neither part is enough alone: with 52 validators, 600 ms of delay without the partition gave a p99 of 1.7 s. The trace showed three causes.

1. **One batch per round trip.** Peers drop the statements about a block when they sequence it, so their snapshots did not name its batches. The validator knew only each lane's tip, and had nothing from which to guess its ancestors.
2. **A fixed wait of 3 s.** A request waits while late live data is arriving, because the batch may be in that queue. On a slow machine live data is always late, even if the batch was never sent.
3. **Silent peers ranked first.** A peer that had failed before any answer kept a penalty of 600 ms. Once honest answers took 620 ms, a download asked five hostile peers in a row.

## Options

| Option | Verdict |
|---|---|
| Snapshots also name sequenced batches | Not built. Every peer would send the same list, and the validator would echo each batch to all, with its whole id. |
| An answer lists the ids of the ancestors | Not built. A digest covers the transfers, so the list proves nothing, and it costs another round trip. |
| **An answer carries the ancestors, up to 1 MiB** | Chosen, only for a batch without known reporters. A peer that leaves them out is ranked as if it had failed. |
| No wait for a batch that is older than its owner's latest one, or than a pause | Built and removed. Hostile lanes had stopped sending, so their last batches still waited 3 s. |
| **Wait twice the measured delay of live data** | Chosen, between the earlier limits of 3Δ and 30Δ. |
| **A peer that never answered starts from the time of an unknown one** | Chosen. |

## Results

The p99 of the stored round in ms, simulated. It includes the last 1 to 2 s of the partition. Each column adds to the previous one, except that the last replaces the rule on owners.

| Validators, delay, seed | Before | Ancestors, and the rule on owners | Ranking | Measured wait |
|---|---|---|---|---|
| 150, 300 ms, 1 | 12,467 | | | 3,574 |
| 52, 300 ms, 1 | 13,517 | 3,555 | 3,616 | 3,917 |
| 49, 300 ms, 1 | 1,126 | | 1,113 | 753 |
| 49, 300 ms, 2 | 3,696 | | 3,619 | 1,133 |
| 49, 300 ms, 3 | 8,403 | | 3,872 | 1,766 |
| 16, 600 ms, 1 | 2,107 | 2,283 | 2,013 | 2,107 |
| 16, 600 ms, 2 | 2,037 | 2,280 | 2,280 | 2,093 |
| 16, 600 ms, 3 | 4,163 | 9,978 | 4,557 | 4,166 |

The 9,978 is how the third cause was found. Hostile owners can still raise the measured delay, by sending their own batches late, and so restore the 3 s at a validator whose answers are slow. No behavior does that yet.
Ignoring the f longest delays, by sender, prevents that, and changed the three runs with 49 validators to 911, 449 and 1,893. It was removed, because three tests of overloaded links then failed, with a p99 of 10 and 12 s in two.
Their queues probably differ widely between connections. Untried: the longer of that value and the delay of the batch's own lane.

On 150 other machines, with the three changes and without the one below, the same attack had a p99 of 3.2 s. No validator was behind there, so that run does not test them.
Under `split-vote-silent+hide-ancestors`, one slow validator once took 5 s to fetch 788 hidden batches, while all others sequenced that block at once. Its host retransmitted 157 packets a second, so one late connection may have raised its wait to 3 s.
With 49 simulated validators and a constant delay of 300 ms, the same fetch took under 1 s.

## One late connection

A scripted test shows that mechanism with four validators. Answers take 300 ms, and the owner of a hidden batch keeps sending one shard of it. The needed validator then sequenced the block 2,620 ms after the others, instead of with them.
The delay of the batch's own lane was not tried, because a hostile owner controls it. Answers pass through the same queue as live data, and one peer cannot move their median. So that median now limits the wait for a finalized or guessed batch.

*Late link* is `needed_validator.toml` without the partition, with `split-vote-silent+hide-ancestors` from view 3, and with another 1.5 s on the batches and shards from validator 2. Only its seed 3 stalled: seeds 1, 2, 4 and 5 had a p99 of 2.3, 2.5, 2.5 and 2.9 s before, and 2.3, 2.6, 2.9 and 2.8 s after.
`large-memos` overloads the needed links, where an early request only adds a duplicate.

| Limit on the wait | Scripted lag, ms | Late link, seed 3: p99, ms | `large-memos`, seeds 1 to 6: % acknowledged | Their p99, s |
|---|---|---|---|---|
| None | 2,620 | 9,574 | 98, 94, 100, 100, 94, 95 | 5.9, 5.4, 4.6, 1.8, 6.5, 5.9 |
| 2 medians | 340 | 4,317 | 78, 86, 96 | 6.8, 6.8, 5.7 |
| 2 medians, only in lanes that block a finalized cut | | | 78, 86, 96, 100, 85, 96 | 6.8, 6.8, 5.7, 2.9, 7.8, 7.7 |
| 2 medians, or twice the delay that f + 1 connections have | | | 79, 86, 96 | 6.4, 6.8, 5.7 |
| 2 medians, at least 1 s | | | 88, 82, 94, 100, 83, 96 | 6.8, 6.6, 5.7, 1.8, 7.7, 7.7 |
| **4 medians** | 880 | 4,317 | 89, 90, 100, 100, 94, 95 | 6.6, 6.5, 4.6, 1.8, 6.5, 5.9 |
| 4 medians, at least 1 s | | 8,237 | 85, 94, 100, 100, 94, 95 | 5.9, 5.4, 4.6, 1.8, 6.5, 5.9 |

Four medians cost `large-memos` 2% of its receipts on average. They changed the p99 of `slow-validators` from 8.9, 6.9 and 7.4 s to 8.9, 7.9 and 8.0 s. The minimum of 1 s looked safer at first, but lost most of the gain.
The gain in simulations rests on one seed, and nothing proves that this mechanism caused the stall on 150 machines. A validator whose answers take 750 ms can still wait 3 s.

## Repeated shards

Under `repeat-shards`, the median machine received 7.5 MB/s of shards instead of 1.1, and made 2,860 bulk writes a second instead of 1,570. Each repetition was charged, but still forwarded to all.
A receiver now forwards one only after half of an honest owner's timeout, which grows to 2.4 s.

Simulated with 150 validators, `inflate-delays` and 12% of preemption. Each cell has the p50, the p99 and the median validator's cores. The last column's build also has the changes above.

| Seed | Without `repeat-shards` | With it, before | With it, after |
|---|---|---|---|
| 1 | 1,640, 3,974, 0.27 | 2,176, 5,322, 0.39 | 1,763, 3,987, 0.29 |
| 2 | 2,178, 6,371, 0.24 | 5,158, 10,246, 0.36 | 2,238, 6,512, 0.27 |
| 3 | 1,575, 3,795, 0.27 | 2,179, 5,571, 0.37 | 1,915, 5,056, 0.28 |

This removes the cheapest way to cause those packets, and not the worst case: valid erasure-coded batches cause as many, within their lanes' rates.

## Rounds of 300 to 500 ms

The five slowest machines of each run got 0.9 to 1.5 cores in all, while the median machine used 1.5 to 1.6. Their vote syncs took 14 to 36 ms instead of 3, and they retransmitted 90 to 210 packets a second.
In the median view, the last honest validator saw the proposal 109 to 167 ms after the median one, and the first notarization followed 154 to 242 ms later. So those machines were saturated, and only fewer packets can shorten such rounds.

## Hostile turns

On the slow machines, four hostile turns took 2.3 to 5 s each, because the timeout unit follows the slowest honest round trip. `timing.round_trip_gain_percent = 50` lowered the p99 of the three runs without `repeat-shards` to 3,157, 5,306 and 3,430.
It was not adopted: [a needed slow disk](measured-timeouts.md) was better off with 100, and that case was not measured again.
