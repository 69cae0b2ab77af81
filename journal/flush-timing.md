# When a lane flushes, and when the leader cuts

`leader-rules.md` has the design that replaced parts of this one.

## Problem

A transfer's latency is the wait for its lane's last flush, plus the time from that flush to the proposal, plus about
200 ms of votes. The first design learned that time per lane from hits and misses (`lanes.md`). It had two faults:

- It missed one block in 40 by construction. With one-second blocks a miss delays an eighth of the lane's transfers, which
  stays outside p99. With 200 ms blocks it delays all of them: p99 was 757, 773 and 725 ms against a target of 600.
- A censoring leader looks like a miss. Under attack every lead rose to its limit, which added 270 ms to every transfer.

## Options

| Option | Verdict |
|---|---|
| Aim at one miss in 200 | The lead would sit at the tail of the delay, and take minutes to settle. It does nothing about censors. |
| Raise the lead only after three misses in a row | Three hostile leaders in a row are as common as the intended miss rate |
| Reports carry their age, so the owner measures the time to a quorum | Hostile reporters can shorten it, and it cannot see the leader's clock |
| Propose tips that only the leader holds | Saves a delay, but a hostile lane could then fail an honest leader's view |
| **Fixed flush times, and the leader waits until what it has heard of is available, for at most Δ** | Nothing is estimated. A miss of 200 ms for one lane becomes a wait of 10 to 30 ms for all. |

A hostile lane can make every leader wait the whole Δ, which is about 60 ms more than usual.

## Measurements

150 machines in three sites at 20,000/s, single runs of 9 to 12 s, in ms:

| Version | One-second blocks: p50, p99 | 200 ms blocks: p50, p99 |
|---|---|---|
| Learned lead | 848, 1,354 | 475, 757 (median of three longer runs) |
| Fixed lead of 0.7Δ; the leader waits for what arrived by the pace time | 827, 1,346 | 457, 717 |
| The same with 0.5Δ | | 522, 731 |
| The leader also waits for last flushes that arrive while it waits | | 446, 701 |
| The same with 1.05Δ | | 426, 682 |
| A notarized block restarts a short interval; 0.9Δ | 818, 1,309 | 445, 724, with a late view in the run |
| The same with **0.7Δ** | | 420, 596 |

I first blamed the remaining misses on the lead, and then on clock skew. Neither explained why 4.5% of transfers missed at
both 0.7Δ and 1.05Δ. The cause was in the pace. With 200 ms blocks, a leader that waited 50 ms pushes its block's
finalization past the next pace time. The next leader then still counted from the *previous* pace time, saw its wait as
long over, and cut at once. The first fix let any notarized block move the pace. A review showed that a hostile
timestamp could then hide every late block, so it applies only to intervals of up to 4Δ.

The same review found that each early proposal postponed a lane's flush again, for 4.9 s in one run. A lane now flushes at
once when a proposal precedes its planned flush.

## Open: 200 ms blocks under the strict timings

Two later sets of three runs gave 655, 535 and 520, and then 713, 745 and 750. In the middle run of each, a validator
received 42 and 3,308 `Ready` messages, so the second network was under the strict timings. There `Ready` goes out at the pace
time and the leader cannot wait, and a lead of 1.3Δ is about the median time to availability. What made its blocks late is not
known. Two remedies are untried: a longer strict lead for short intervals, and holding `Ready` back by the leader's wait,
which would give each stall another Δ.

## Fewer shards for small batches

With three sites of 50, a quorum of 101 shards always includes the farthest site, so the coded path took three worst-case
delays. Any 100 or fewer need only two sites. Under light load the threshold is therefore as low as the shard size limit
allows, down to f + 1. This went in with the fixed lead and was not measured apart from it. It raised fragment traffic
from 3.0 to 4.1 MB/s per validator. After it, the coded lane's median time from flush to proposal was 118 ms and the direct
lanes' 125; before, their leads had been 164 and 124.
