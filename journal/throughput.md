# Throughput at 150 validators

All figures are from 150 four-core virtual machines in three sites, with 1 Gbit/s each. They are single runs of 13 to 30 s.
`docs/performance.md` has the method and the current figures.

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

Not tried: smaller reports; choosing the erasure rate by the number of live validators, which would cut the 1.5 toward 1.1;
and moving fragment checks off the state machine's thread.

## 200 ms blocks

p99 was 770 ms against a target of 600, and 748 ms after the changes above and in `lanes.md`. The six delays and three share
checks take about 320 ms here, and a transfer waits up to 200 ms for its batch, so the floor is near 520 ms for a direct lane
and 560 ms for a coded one. The rest is misses: a batch that misses its cut waits another 200 ms, and at five blocks a second a
miss rate of one in 40 is enough to reach p99. A longer lead trades that tail for the median.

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

## Open: censors lengthen the flush lead

Under `censor-stall` every lane's lead rose to its limit of 4Δ, because a censored batch counts as a miss. That adds
about 270 ms to every transfer while the attack lasts. Ignoring misses after a late block would remove it, but an
overloaded network also has late blocks and does need the longer lead. No rule for telling them apart has been tried.
