# Lanes that hostile owners cannot halt

## Problem

The first lanes limited bytes in total and forks by a rule of their own, and kept an unordered batch for ever. Hostile owners could
halt the network in three ways (`lane-and-leader-attacks.md`). Each limit could drop something that an honest validator had said, or let one
lane use up what another needed. A patch for each halt would have left that cause, so the lanes were rebuilt around six invariants
that the simulator checks in every run.

## The unexplained 3.2 s tail

The guess was that clients failed over to hostile validators. It was wrong. On 150 machines, 6cbc05c gave a p99 of 2,207 ms and a p99.9 of
4,150, and 4,450 with timeline records added. The slowest transfers waited 4.2 s in the queue of the busiest validator, an honest one, on their
first attempt. One probe had taken 321 ms against a base of 117. The controller cut that lane to 128 KiB/s, and took 6.6 s to recover.

The controller now needs a majority of links to be queued, and cuts to three quarters of what was really being sent. The same attack then gave
no `busy` answer.

## How a batch ends

| Option | Result |
|---|---|
| An expiry view in `BatchId` | Changes the stored blocks and the archives |
| Skip entries in a cut | A hostile leader decides what expires |
| Reset a lane after it has been idle | An owner keeps junk alive with a trickle of valid batches |
| No chains | Loses first in, first out, and a cut grows with the batch count |
| **The index is the view times 65,536, plus a counter** | Chosen. No format changes, and expiry is a function of the finalized chain. |

One batch per index was rejected too: an honest owner that restarts forks its lane, and then could not get a quorum for either fork.

## When a leader may propose a batch

A quorum of reports at the leader says nothing about the voters, because 49 reporters can tell the leader alone. Bracha's echo closes that gap,
and costs one more delay. Reports from all n validators make it unnecessary, so a healthy network does not pay for it.

- Echoes of an index alone, or of a short digest, are smaller but ambiguous between forks.
- Fetching at f + 1 reports starts earlier, but lets junk cause requests.
- The simulator found that a restarted validator has forgotten its echoes, which peers still counted. A new run id now withdraws them.

## Memory

A max-min rule, in which any lane below the largest may grow, overshot the pool by a factor of ln n. A dynamic threshold, as in
packet switches, stays below twice the pool.

The overload test on real processes then failed twice. A lagging validator decoded batches that it had not admitted, and its pool returned to
160 MiB whenever its downloads timed out. With both fixed, its memory went from 117 to 112 MiB over the test.

## What real machines added

p99 in ms, with 150 validators at 20,000 transfers/s unless stated.

| Version | No faults | 49 crashed | 160,000/s | `saturate-lanes` |
|---|---|---|---|---|
| 6cbc05c, on the same machines | 1,316 to 1,387 | 1,458 | 2,285 | |
| The first that passed the simulator | 1,506 | 1,890 | 3,755 | 15,742 |
| Statements wait 0.4Δ or leave with a vote, and only a stuck lane retransmits | | 1,458 | 1,560 | |
| A data rate that follows the time from finality to durability | 1,465, 1,564, 1,568 | 1,240 | 1,689 | 4,820 |
| f + 1 shards restore a small batch, and late stored votes lower the data rate | 1,495, 1,476, 1,188 | | 2,262, 2,022 | 5,394 |

Packets cost far more than the simulator charges: each statement is a packet to 149 peers.

## What is still wrong

- **The healthy network is 110 to 210 ms slower than before.** The busiest lane's last flush is erasure-coded. In the slowest transfers it
  took 172 ms to disperse, and missed the block. The guess that it waited for distant shards was at best a small part: a threshold of f + 1 took it
  from 185 ms only to that. An earlier flush would catch the block and add the same time. Not tried: sending the last flush whole, in
  several small batches. Clock drift was the next guess, because the clocks had moved 175 ms apart. Setting them ended the extra blocks (29 in 20 s, then 20), but
  left the p99 at 1,422, 1,506 and 1,529, against 1,316, 1,313 and 1,316. A last flush is available after a median of 117 ms and proposable after 154, so
  the leader mostly waits until its deadline.
- **Saturation costs about 5 s**, against a target of 2 s. The data rate reacts to queues that have already formed.
- The last row's 160,000/s is worse than the two before it. Those are single runs, so it is not known
  whether the rule on late stored votes is the cause.

`lane-review.md` has the seven attacks that a model's review found. Of 100,100 later seeds, one raised `honest-shard-refused`. The trace showed the
shard admitted and forwarded: the checker had sized the batch with the old, single threshold.
