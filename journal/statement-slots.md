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

## Slots in the short interval

Under attack on 150 machines, a validator made 8.4 control broadcasts per block, of which votes were 3.4. A trace of one simulated validator showed that the slot 170 ms before the tick
carried a third of the reports, which no threshold could use before the rest had left 50 ms later. The slots after the tick are now gone, because votes leave then.

Simulated p99 in ms, from runs of 7 to 9 s at n = 150. Two figures are seeds 1 and 2. The slow machines pay 1.5 times as much for a packet, and their attackers have the same hardware.

| Slots, in ms before the tick | `withhold-votes` | Its network thread, cores | The same on slow machines | The same at 80,000/s | `saturate-lanes` | No faults, 160,000/s |
|---|---|---|---|---|---|---|
| 220, 170, 120, 70, 20 | 811, 807 | 0.40, 0.38 | 896, 1,012 | 1,069 | 714 | 1,270 |
| **120, 70, 20** | 782, 781 | 0.36, 0.34 | 894, 893 | 964 | 708 | 1,250 |
| 110, 45 | 785, 771 | 0.35, 0.34 | | | | |
| 100, 40 | | | 1,032, 1,082 | 1,049 | 705 | 1,224 |
| 85, 25 | | | 1,034, 870 | | | |

Two slots are the floor: one for reports and one for echoes. I expected them to win, and they do where nothing is late. On slow machines a batch that misses the first slot misses its block.

## Smaller statements

`compact-statements.md` has the design that replaced this one.

Statements were 3.5 of 7.8 MB/s with 49 validators crashed, and 9.5 of 14.9 MB/s with 200 ms blocks. Each validator names each batch twice, in 42 bytes.

| Option | Bytes for both | Verdict |
|---|---|---|
| Digests of 16 bytes | 52 | A lane's owner finds two batches with one name in 2^64 hashes. |
| Keyed 8-byte tags, resolved against the batches that the receiver holds | 20 | A validator that lacks the batch must ask for its id. A hostile lane could add that round trip to the inclusion rule's bound at will. |
| An echo names only the lane and index of the sender's report | 36 | After a lost report or a restart, the echo could count for another fork. |
| **An echo refers to the last 512 ids that the connection has carried** | 36 | Chosen. It is lossless, so the core and its arguments are unchanged. |

While every statement stays unambiguous to a validator that has never seen the batch, the floor is one digest: 32 bytes. A connection that is new or has dropped a report gets whole ids
until it has carried the sender's whole history, so a broadcast is encoded at most twice. Rate limits count the decompressed size. The histories take up to 3.7 MB at n = 150.

## The order of recipients

The last copy of a broadcast leaves 10 to 50 ms after the first. I expected 5 to 10 ms per hop from writing to distant peers first, and to peers that do not vote last.
Simulated with slots at 110 and 45 ms, seeds 1 and 2:

| Order | `withhold-votes`, p99 | No faults, p99 | Its p99.9 |
|---|---|---|---|
| **By index** | 785, 771 | 1,329, 1,320 | 1,354, 1,354 |
| By index, from the sender's own | 790, 789 | 1,330, 1,320 | 1,371, 1,373 |
| Distant peers first | 761, 780 | | |
| The same, and silent peers last | 754, 787 | 1,331, 1,323 | 1,385, 1,387 |

That is no gain beyond the spread of the seeds. My guess is that the copies then reach each receiver at the same moment, and queue there. Commit bb43649 has the transport's
implementation, and ef8ca3b removes it. It never ran on separate machines.

## Not changed

At light load a hostile leader can still propose an empty cut, because no batch is older than the inclusion age. A flush in mid-interval would let voters refuse it, for
two more broadcasts a second. A refusal costs a timeout of 440 ms, while accepting the cut costs one short tick of 250 ms, so it was not built.

## The exact rules

Statements travel on the control connection, and each broadcast is a packet to every peer. So they leave with the next vote or certificate,
or else in the next *slot*. Slots are 2.5Δ apart, and one is 1.2Δ before each tick. From there to the tick, the short interval has one every Δ / 2.
Smaller networks have proportionally shorter gaps. A statement waits at most 0.4Δ if its lane's window is filling, or if f + 1 others have echoed the same batch.

From 0.4Δ before a tick, a validator also sends its pending statements to the leader alone, as *previews*. The leader may rely on them, because the validator
broadcasts them at the latest with its vote or its `Ready`.

- **Each statement is broadcast once.** Messages are numbered. A peer that sees a gap asks for a snapshot, and accepts no snapshot without asking.
- **A restart withdraws them.** A new process has forgotten its echoes. Its message numbers show the restart, and within 5Δ its peers stop counting
  every statement of the earlier process.
- **Invented ones are bounded.** A peer may be the first to name about 3,000 batches that are not available. Further ones are ignored until a snapshot repeats them.
  Each block also drops the unproven statements that are more than a lease ahead. Their senders are asked for a snapshot, because this validator may be the one that is behind.
