# Throughput at 150 validators

All figures are from 150 four-core virtual machines in three sites, with 1 Gbit/s each. They are single runs of 13 to 30 s.
`docs/reference/performance.md` has the method and the current figures.

## The first version collapsed at 200,000/s

44% of the transfers were unacknowledged after 20 s. The guess was signature checks. The counters said otherwise: in
20 s one validator received 815 MB of fragments and 1,222 MB of *fetched* batches, and sent 95,687 requests.

A validator that was slightly late saw f + 1 reports for batches that were still in its own socket buffers. It asked two
peers for each, then four, then eight. The answers delayed the originals further, until connections timed out.

## Remedies

| Change | Effect |
|---|---|
| A 2 MiB budget for awaited answers, one peer for a large batch, a timeout that follows response times, and no request while a copy is being assembled | Fetched bytes under overload fell from 61 MB/s to under 0.5 MB/s. At 200,000/s for 18 s every transfer was acknowledged, with p99 5.6 s. |
| Whole blocks are fetched after 15Δ, not 5Δ | Measured only together with the row above |
| Batches wait up to Δ for a fuller signature pool unless a proposal is near | At 20,000/s: verification jobs from 112 to 49 a second and from 0.22 to 0.16 core, data syncs from 89 to 41 a second. The validator went from 0.42 to 0.34 core, which also includes fewer wake-ups in the node. |
| The client limits resends while blocks are late everywhere | It had resent 40% of the load at 140,000/s. See `client-failover.md`. |
| Only f + 1 + n / 10 validators verify a large batch at once, and the rest wait for their reports (commit 0d6cd77) | 1.01 to 0.94 core at 100,000/s, 1.20 to 1.12 at 120,000/s. The mean lead rose by 13 to 22 ms. **Reverted.** |

The cost per signature by pool size, on a loaded machine: 21 µs alone, 9.4 at 32, 8.7 at 180, 6.5 at 500, 5.4 at 1,500.

Subset verification was expected to save 30% of the signature time. Why it saved less was not established; a likely
cause is that the leads at high load are long, so much of each interval counts as near the proposal. Six percent did not
pay for the latency, the code, or for fewer validators looking at each signature.

## Where it stops

At 140,000/s and above the machines have no idle time. `top` on one of them, in percent of one core out of 400:

| Consumer | Share |
|---|---|
| The virtual network's tunnel and its kernel threads | 130 |
| Stolen by the host | 58 |
| Signature checks and hashing | 88 |
| Decoding and sequencing | 33 |
| Bulk TLS | 23 |
| The state machine | 19 |
| The data log | 16 |

So the validator gets about 1.9 of the four cores, and needs about 1.0 per 100,000 transfers/s until it saturates. On
hardware where the network costs no user-space CPU, 200,000/s should fit. That was not measured at this size.

## Dividing the work

Subset verification had failed for a reason that I missed at the time, and that I found by reading and did not measure:
a validator reports a batch only after its parent. With a random subset per batch, most first verifiers were still
waiting for the parent's reports, the waits added up along the lane, and everyone timed out and verified. Now one half
of the validators takes 16 consecutive batches of a lane.

The network cost more than the signatures, so the echoes are divided too. An owner could instead choose a threshold
above the quorum, but withheld echoes would then need a new encoding and a back-off. Spare validators that hold back
their echo need neither.

160,000/s, single runs of 11 s with different seeds, medians over validators:

| Divided | Cores | Idle, of 4 cores | Fragments, MB/s | Messages/s | p50 | p99 |
|---|---|---|---|---|---|---|
| Nothing | 1.51 | 0.47 | 42.6 | 29,024 | 1,684 | 2,666 |
| Signatures | 1.18 | 0.87 | 35.3 | 32,748 | 1,585 | 2,619 |
| Echoes | 1.09 | 1.30 | 21.9 | 11,083 | 1,174 | 2,236 |
| Both | 0.92 | 1.43 | 14.0 | 9,572 | 1,185 | 2,200 |

The rows are not clean. In the first two, late blocks turned on the strict flush and multiplied the batches. In all, clients
moved load from coded lanes to direct ones. Heavy load now triples the strict flush period and keeps the full interval.

## The clients became the limit

With a core idle and batches available in 350 ms, p99 at 160,000/s was still 3.3 s. A busy lane closes for a block about
300 ms before a quiet one, and its oldest transfers reach the client's 1.8 s timeout. The client took that for
censorship and suspended the validator: 730 suspensions in 18 s. The load then landed on lanes whose window was 1 MiB,
where it queued, and they were suspended in turn. Two changes, measured together, brought p99 to 1.8 s with 59 suspensions in 30 s:

- A validator that delivers in every block counts as overtaken only by 6Δ, not Δ.
- A lane's window grows as soon as its batches are available, not a block later.

p99 still crossed 2 s in one run of three, at 160,000/s (1,790, 2,171, 1,837) and no less at 150,000/s (1,742, 1,869, 2,105).
So it was not capacity. The worst banks were quiet ones, at 2.4 s. A quiet lane flushed only at 2Δ and 0.7Δ before the proposal,
and under heavy load both could miss it, which delayed its whole interval. With one more flush at 4.6Δ, 160,000/s gave 1,866,
1,810 and 1,921, and 180,000/s gave 1,964 in one run. 200,000/s gave 4,293 before and 5,390 after: the machines have about
0.6 core idle on average, and the clients' resends take over.

Not tried: running the tunnel on cores of its own, smaller reports, sequencing before the finalization arrives, and moving fragment checks off the state machine's thread.

## 200 ms blocks

p99 was 770 ms against a target of 600, and 748 ms after the changes above and in `lanes.md`. The six delays and three share
checks take about 320 ms here, and a transfer waits up to 200 ms for its batch, so the floor is near 520 ms for a direct lane
and 560 ms for a coded one. The rest is misses: a batch that misses its cut waits another 200 ms, and at five blocks a second a
miss rate of one in 40 is enough to reach p99. A longer lead trades that tail for the median. `flush-timing.md` removes the misses.

## 150 processes on one machine

On an idle 32-core machine, 150 validators with the default Δ settled into a state with a p50 of 5 s and every core
busy, although a view needs well under a second of the machine. Start-up made the first blocks late. Late blocks turn
on the strict timings, hurried and guarded views overlap, and their extra rounds keep every block late. One validator
showed 2 guarded views and 3 nullifications in a few seconds, with share jobs taking 150 ms instead of 6.

Lengthening timeouts after failed views was not an option, since hostile leaders cause those. The turnaround of a
validator's own share jobs is a signal that peers cannot raise, so the pace and the ordinary timeout now stretch with
it. The same network then made one block per second with no failed view, also with 49 validators sending offsetting
shares: 31 blocks in 30.9 s at 2,000 transfers/s, p99 1,509 ms, and all 101 honest validators listed exactly the 49
(`morrow devnet --validators 150 --byzantine 49 --behavior offset-shares`, data on tmpfs). Guarded views keep their
fixed timings, on which validators must agree.

## The first release on 150 machines

p99 in ms at 20,000/s, at commits 7a3f4de and 9c1d04a, three runs each: no faults 1,304, 1,312 and 1,293; 49 crashed 1,400, 1,377 and 1,416;
`invalid-shares` 1,450, 1,456 and 1,460; `censor-stall` 6,599, 3,203 and 2,103. At 160,000/s it was 1,866, 1,810 and 1,921, or about 2,430 with the busiest validator killed.
One run each gave 1,964 at 180,000/s and 5,390 at 200,000/s. `lane-leases.md` compares the later lanes with these.

## The exact division of the work

While blocks use over half of the data budget, and nearly all validators report, not every validator works on every batch.

| Work | At once | The others |
|---|---|---|
| Checking signatures | The 65 validators from the lane's owner on | They rely on reports. Without those, the next 57 check after 1.5Δ plus three times what their own checks take (at most 7.5Δ), and the rest after twice that. |
| Forwarding a shard | The first 111 | They forward after 3Δ, unless the batch is proposable or ordered by then. |

So faulty validators can delay a batch by those times, and cannot stop it. `morrow status` shows this state as `is_work_divided`.
