# Moving the data

`lane-leases.md` has the design that replaced parts of this one.

## Problem

A block at the base load is 3.4 MB. A leader that sends it to 149 peers needs 4 Gbit/s, and 20,000 signature
checks would sit between the proposal and the vote.

## Options (from prototypes and models)

| Option | Result |
|---|---|
| The leader sends the block | 507 MB per block. It took a prototype's view from 388 to 630 ms on loopback. |
| The leader erasure-codes the block | Even bandwidth, but transfers first travel to the leader, and the checks stay on the critical path |
| Lanes, and a voter must hold the data | A hostile lane delivers to 52 honest validators, and the rest miss every timeout |
| Lanes with signed availability certificates | One more delay, and an estimated 60 ms of CPU per round of tips |
| **Lanes with unsigned reports** | Votes never wait and nothing is signed, at n^2 report entries per batch |

Reports cost more than guessed: 2.2 MB/s each way at 20,000 transfers/s, against 4.7 MB/s for the transfers.
They carry full digests, because a report of an index alone is ambiguous when a lane forks. A vector of indexes with
one hash over the digests would be 20 times smaller, but it can only be read by a validator that holds the batches,
and reports exist for the one that does not.

## What was dropped from the first design

- *Signatures on batches.* A batch comes from its owner over an authenticated connection, or by a digest that an
  honest validator reported. A signature would add only transferable blame, at one check per batch.
- *The voter's need for the parent block.* Height, timestamp and the effect of a cut are derived at sequencing,
  where a repeated tip is a no-op. That removed a fetch from the timeout derivation.

## When to flush and report

A fixed 50 ms period for batches and reports would mean about 12,000 messages a second per validator, by
calculation. Instead a lane flushes just before the proposal, reports go promptly to the leader alone, and everyone
else gets them every 2Δ and with the notarize vote. Measured at 150 validators: 340 batches and 750 reports received a second.

The lead time was at first learned (`flush-timing.md` has what replaced it) from whether the last batch made the cut. Measuring the time to a quorum of reports was
rejected, because the lazy broadcast is part of that time.

| Rule | Busiest lane at 20,000/s |
|---|---|
| +20% per miss, -0.8% per hit | p50 948 ms, p99 1,448 ms. A few early misses doubled the lead, and it came back too slowly. |
| +Δ/10 per miss, doubling while they continue, and one more flush so that the last batch is small | p50 900 ms, p99 1,392 ms, lead 164 ms |

The second row also includes longer pooling (see `throughput.md`); the two were not measured apart.

A bug found on the way: reports that had gone to one leader were not repeated to the next, which matters when the
leader changes inside the lead time, as it does with 200 ms blocks.

## Direct or erasure-coded

Direct broadcast costs the owner n - 1 copies: 1.5 Gbit/s for a bank with 38% of the base load, by calculation, so
the busiest bank does not fit at all. Erasure coding costs the owner 3 copies and everyone 1.5, plus one delay and n^2
messages per batch. Measured on one core for a 510 KB batch at n = 150: 0.9 ms to encode and 1.0 ms to decode.

A lane is erasure-coded once direct broadcast would take a quarter of a 1 Gbit/s link, which is about 1,200
transfers/s at n = 150, and a single batch once its copies would occupy the link for 16 ms. At the base load that
put 57% of the bytes on the coded path. In the same run, lanes on the direct path had a mean lead of 124 ms and the
coded lane 164 ms. Those 40 ms are the price, and the reason small lanes stay direct. 

The threshold was swept later, on 150 machines at 20,000/s, with one run of 9 s each and different seeds:

| Both limits | p50 | p99 | Cores per validator | Messages received per second | Coded MB/s received |
|---|---|---|---|---|---|
| A quarter: 512 KiB a batch, 7.5 MiB/s | 837 | 1,324 | 0.31 | 4,327 | 5.8 |
| **2 MiB, 30 MiB/s** | 827 | 1,346 | 0.27 | 2,564 | 4.1 |
| Four times: 8 MiB, 120 MiB/s | 824 | 1,373 | 0.23 | 2,159 | 2.4 |

Coding costs CPU time and large direct bursts cost tail latency. The middle is the only row that meets both targets with
room, and the last would let one lane fill its link. Under heavy load CPU time matters more, so the batch limit triples.

## Limits that do not punish honest lanes

A report is a promise, so reported junk cannot be evicted. A shared pool would be filled once and for all by 49
lanes that give each validator different batches. A fixed share would cap the busiest bank at about 5,000 transfers/s.
The limit is therefore on bytes that no quorum reports, like a TCP window, and it grows only with a lane's ordered traffic.

## The exact rules for fetching and repeating

A hostile owner can leave some validators out. A validator that lacks an available batch fetches it after Δ / 2, or after Δ if it has its
own shard, because the other shards are then probably on their way. It asks the reporter that has answered fastest so far, then two others,
and then four.

A validator can learn of a finalized tip without knowing its ancestors, and discovering them one by one would take a round trip each.
It therefore also requests the lower batches that 42 of the tip's reporters report or echo. Hostile reporters can invent such a *guess*, so it is neither
stored nor reported until a child names it, and each peer may supply at most 128 MiB / n of guesses.

If well over f lanes are late, or most answers take over 2Δ, the missing data is probably queued for the validator's own link, and an answer would
arrive as a duplicate. Requests then wait until no late data has arrived for 5Δ, and for at most 30Δ.

Peers serve a batch for 20Δ after its block is durable, as far as their memory pool has room. A validator that still lacks a batch by
then must [download whole blocks](../docs/internals/protocol.md).

No timeout can tell lost data from queued data, and repeating queued data collapses a slow link. So a *probe* follows the data on the bulk
connection, and the peer acknowledges it on the control connection.

- An owner repeats a batch only if its lane has not moved for 6Δ, and 90 peers have acknowledged a later probe.
  A peer that is still checking or syncing that batch, or an earlier one, says so with `BatchPending` and does not count.
- A validator serves no batch or block to a peer whose previous answer has been in a queue for 3Δ. It still serves the latest request for a block if that queue empties within another 3Δ.
