# Floods in the simulator: which failures were the validator's

Five failures involved more traffic than its target can take. One was a fault of the validator, and four were faults of the model or of a scenario. No checker changed.

## One queue for all connections

`chaos` seed 70032800 at 31 validators failed `not-caught-up`. It was first read as a catch-up that is slower than 200 ms blocks. The trace showed chunks of height 41 arriving while the
validator asked for height 78. Nine attackers offered it 180 MB/s on a link of 125 MB/s, and the model put all bulk data into one unbounded queue. Every honest chunk waited behind
the whole flood, and no download rule could have passed.

Under TCP, that backlog stays in the attackers' sockets. The receiver now serves the first 45 ms in order of arrival, and beyond that gives each connection with data an equal share. The same scenario then passed,
and is kept as `flooded-catch-up.toml`.

That fix was half of one. At 150 validators, `flood-snapshots` still stopped receipts, because the target paid CPU time for the offered 1 GB/s and its jobs starved. A backlogged
connection now holds its packets until the receiver takes them. Two runs of 12 s then had a p99 of 1,821 and 1,359 ms. An attacker that ignores TCP and floods packets is outside this model.

## Answers had a flat cost

This one was the validator's. At 150 validators, `flood-kinds` failed `control-over-budget` with 38 MB of restart answers in 500 ms. An answer on the control connection
cost its requester 16 KiB whatever its size, so each of 49 peers could have a thousand a second, after a burst of as many. A proposal can have 6 KB.

Such an answer now costs 256 times its size, and still at least 16 KiB. A peer gets under 128 KiB/s. I first meant to derive the factor from the data budget and the size of the network. At the lowest budget, one honest
request for 32 certificates would then have emptied the requester's bucket, and its votes would have been dropped.

## The memory was the disks'

`chaos` seeds 70020220 and 70022736 exceeded 5 GB, and the second also 11 GB. The allocation that failed was a sector of a simulated disk. Each of 31 validators stored the saturated lanes
in memory, and a rolling wipe prolongs a run. The validators themselves held at most 10 MiB of batches.

| Option | Result |
|---|---|
| Share equal sectors between disks | Each validator writes the batches in its own order, so the sectors differ. Not built. |
| Keep the disks in temporary files | A sweep on 32 threads could need hundreds of GB. Not built. |
| **Store no sector of zeros** | The attackers' memos are zeros. Both seeds pass unchanged, in 2.3 and 2.0 GB. |
| **Lower the data budget of a large or long `chaos` run** | The first change is a factor and no bound. With both, the largest of 47 such runs at 16 and 31 validators took 1.5 GB. |

## A load above the cap

`chaos` seed 80202761 at 4 validators failed `payments-not-resumed`. It offered 790 KB/s, and its change of epoch capped the three running lanes at 64 KiB/s each, which they delivered.
A drawn cap is now at least twice the offered load.

## A limit that had been removed

When the [network thread](machine-model.md) entered the model, `saturate-lanes` lost its ingress limit of 720 Mbit/s, as if the thread replaced it. It does not.
The simulated rows have 150 validators, seed 1, and 400 transfers/s for 12 s.

| | p99, ms | Worst bank's p99, ms |
|---|---|---|
| Without the limit | 661 | 696 |
| With the limit, at two commits | 2,374; 2,456 | 4,093; 4,003 |
| 150 machines at 20,000/s | 1,243 | 3,590 |

Without the limit, the simulator hid that the slowest machines fall behind. With it, the overall p99 is too high, perhaps because more machines are nearly as slow as the slowest. The limit is back,
because a scenario that is too strict costs less than one that hides a miss. No run broke a promise either way.

## Simulated results

These runs have 150 validators, seed 1 and 7 to 15 s of load. `scripts/measure-flow-control` simulates further floods, and [Performance](../docs/reference/performance.md) has the figures from real machines.

| Case | Transfers/s | Data budget, MB/s | p99, ms | Acknowledged |
|---|---|---|---|---|
| No faults, 8 cores | 500,000 | 150 | 1,443 | 100% |
| `saturate-withhold` | 20,000 | 64 | 998 | 100% |
| The same | 20,000 | 150 | 1,862 | 100% |
| `censor-deadline` and `repeat-shards`, memos of 1,500 bytes, links of 360 to 720 Mbit/s | 20,000 | 64 | 2,141 | 100% |

## Further limits

- Hostile lanes can use up the spare rate with shards that no block orders. A lane that starts to borrow then gets its loan over a few blocks.
- A flood of small valid transfers also fills the duplicate window, which takes 13 to 30 bytes of memory for each transfer of the last `transfer_lifetime_ms`.
- The bulk connections together make at most about 3,300 small writes a second. Above that, frames wait for each other, for about 45 ms at 150 validators.
- Budgets bound what a validator does with data. They cannot stop raw traffic from filling its link. Within their limits, 49 peers can still send it 87 MB/s of bulk data and 22 MB/s of control messages.
