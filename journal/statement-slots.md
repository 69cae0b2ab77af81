# Fewer packets on the way to a proposal

## Problem

A healthy network of 150 had a p99 of 1.42 to 1.53 s at 5e03e78, against 1.32 s at 6cbc05c. Trials showed that neither the size of statements nor
signature checks mattered. Packets did: reports left every 13 ms around a tick, each to 149 peers, and the leader waited for all 150 reporters.

## Decision

Only the leader needs the last flush's reports quickly. So it gets *previews*, and everybody else gets statements in fixed slots or with a vote.
A voter then cannot wait for reports, so it accepts a tip that it holds. That keeps the number of honest holders: a quorum has 52 honest voters, and each either holds the
tip or knows that it is available.

The prototype left the view timeout's derivation open. It holds unchanged if previews stop at `Ready`, and every pending statement leaves with the next consensus
message. Every honest validator sends `Ready` or a vote within Δ of any honest timeout's start, which is the bound that the leader has too.
Previewed echoes make a batch proposable but never confirmed, so the inclusion rule's clock still starts from broadcasts.

## The threshold

| Available, proposable | Honest holders | Verdict |
|---|---|---|
| 101, 150 | 52 | One stopped validator would put the whole network on the echo path, and so into the short interval. |
| 76, 125, as in the prototype | 27 | 1,360 on 150 machines. 74 honest validators may have to fetch from 27. |
| **91, 140** | 42 | 1,356 on the same machines. |
| 52, 101 | 3 | Needs no echo at all, and is the design that wiped disks and scarce batches halted (`lane-and-leader-attacks.md`). |

## Each change by itself

Simulated p99 in ms at 20,000/s, seed 1, 10 to 12 s.

| Variant | No faults | Network thread, cores | `withhold-votes` |
|---|---|---|---|
| **As built** | **1,331** | 0.24 | **824** |
| Slots every 13 ms | 1,387 | 0.69 | |
| No previews, slots every 30 ms | 1,366 | 0.50 | |
| Proposable only at 150 reports | 1,342 | 0.24 | |
| The short interval flushes 0.7Δ before its tick, and the leader waits 1.2Δ | | | 998 |

## Tuning on 150 machines

Single runs of 8 to 15 s, p99 in ms. The first row is the base: flushes 70 ms before the tick, coded lanes 40 ms earlier, previews from 40 ms before it and 15 ms apart.

| Variant | No faults | 200 ms blocks | `withhold-votes` |
|---|---|---|---|
| Base | 1,356 | 702 | 750 to 890 by second |
| Coded lanes only 10 ms earlier | 1,394 | | |
| Flush at 65 ms, coded lanes 65 ms earlier | 1,422 | | |
| Flush at 90 ms | 1,363 | 586 | |
| Flush at 110 ms, coded lanes 25 ms earlier | 1,360 | 700 | |
| Previews from 15 ms, 25 ms apart; short slots of 85 ms | 1,401 | | 961 |
| The leader waits 80 ms in the short interval, with the threshold of 76 | | | 832 |

The p99.9 of the healthy runs was often over 2 s. The slowest transfers were in lanes of about 500 transfers/s: their batch of 74 KB took 300 ms to leave in 149 copies,
and missed its tick. I had raised that size from 42 KB so that a lane at its guaranteed rate needs one batch per short interval. It now applies only there, and is 24 KB otherwise.

An earlier flush helped 200 ms blocks, but would add its time to every small network. The leader instead keeps waiting for batches that arrive up to Δ / 4 after
the tick, which costs nothing where all batches are punctual.

## Not changed

At light load a hostile leader can still propose an empty cut, because no batch is older than the inclusion age. A flush in mid-interval would let voters refuse it, for
two more broadcasts a second. A refusal costs a timeout of 440 ms, while accepting the cut costs one short tick of 250 ms, so it was not built.
