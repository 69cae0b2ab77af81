# One flow controller, with credit

## Problem

The data budget is a constant, so any link or processor below it built a queue. An owner had a congestion window, a pending limit, probes and three memories of "signs of a queue", all with thresholds in Δ.
They slowed only honest lanes, and they took a long path for a queue: with every link 1 s longer, seven real processes shed 61% of 2,000 transfers a second.

Simulated figures are for seeds 1 to 3 unless stated. Real ones are single runs on four cores of a machine with a load average of 40 to 340, and from a debug build unless stated.

## The long path

A fault of 25 s showed 143,000 refusals but no shedding, which needed 75 s. The simulator showed neither, because its links have no congestion window.
With TCP's slow start added, it shows the refusals and the latency, though its clients still shed nothing. The bulk probes are then late while the control round trip is not, so the owner narrows its window to 0.75 s of its traffic on a path of over 2 s.
The window's period now grows with the quorum round trip, and a lane that is short of slots spaces its batches. These two changes were not measured apart.

| | Before | After |
|---|---|---|
| Real: shed; p99; `busy` answers | 61%; 35.2 s; 393,534 | None; 14.7 s; 24,210 |
| `long-paths.toml`, seeds 1 and 2: p99; `busy` answers | 24 to 26 s; 275,000 to 383,000 | 13 to 15 s; 5,000 to 8,000 |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A byte window for each pair of validators | It needs n² messages, and shards come from all peers and not from their owner. Reports already return such credit for free. |
| The budget is the (n - f)-th highest reported rate, as first planned | f validators report a high rate and withhold their stored votes. The slow honest ones are then needed, and ignored. |
| Each validator publishes its capacity all the time | Throughput shows capacity only during a backlog. |
| A lower static budget | In an earlier experiment it took a p99 of 8 to 9 s to 3.7 s, and halved the receipts. |
| **A validator with a backlog grants its throughput. The lowest grant binds while blocks are late.** | A healthy network sends nothing, at any size. |

## What each step gained

Each cell has the p99 in seconds, and the thousands of acknowledged transfers.

| Cumulative change | `large-memos`, of 48 | `slow-validators`, of 11.8 | `slow-processors`, of 255 |
|---|---|---|---|
| Before | 7.8 to 12.9; 28 to 33 | 10.3 to 12.3; 5.0 to 5.4 | 8.7 to 9.2; 118 to 122 |
| The controller | 7.5 to 7.9; 28 to 35 | 10.4 to 13.4; 4.5 to 5.2 | 7.3 to 7.5; 80 to 114 |
| No fetch or download of queued data, and a return to 90% of the grant after the backlog | 5.1 to 5.7; 43 to 47 | 7.8 to 8.4; 5.8 to 6.1 | 7.8 to 8.5; 79 to 101 |
| Receivers admit half of a lane's recent usage, lagging owners obey grants, and a third instead of half is left for the backlog | 4.5 to 6.2; 44 to 48 | 7.6 to 8.6; 6.4 to 6.6 | 6.7 to 8.7; 88 to 128 |
| One stall binds no grant | 5.5 to 6.3; 45 to 48 | 7.3 to 7.8; 6.5 to 6.8 | 6.4 to 9.2; 87 to 132 |

**Credit alone gained little.** With the rate at its floor, a needed validator still took 6 s for one block, because it had fetched every batch that was already queued for it. The old rule against that needed f + 1 lanes to deliver within 3Δ, which a slow link cannot do.
Its sign of a full link also counted only the answers that beat the owner's copy. `saturated-lanes.toml` now passes with seeds 1 to 24, of which three failed, and the extension of a pause made no difference any more and was deleted.
The pause itself stays: a validator that no quorum needs must not slow the others, so it can only refuse live data.

**Very slow processors lost about a tenth of their goodput.** The lowest grant can come from a validator that is slower than the quorum, and small batches cost more per transfer.

## Other work that an overload added

| Change | Result |
|---|---|
| Repeats are joined | After an outage with 165,000 retries, receipts were normal in 16 s and none was missing. An earlier run had measured 66 s and 10,160 on 0.4.0. |
| A standby validator waits longer while its own checks are slow | Tested, not timed. Waiting while reports still arrive was rejected, because hostile validators could send them one by one. |
| Block streams are paced | 50 streams on 1 Gbit/s, release builds: the p99 fell from 2,492 to 1,179 ms, and the uplink from 125 to 53 MB/s. A ledger that catches up from a validator now gets at most 48 MB/s. |

Two runs of `.ci/check-overload`, with 16 validators on one core, acknowledged 73 and 74% of the best step during the flood, at a p99 of 6.2 and 5.0 s. The target is 90% and 3 s.
The first run failed the memory rule with a rise of 11%, at a load average of 340. Its cause was not found.

## The default budget stays

150 simulated validators, one run each of 7 to 10 s:

| Budget | 500,000/s, 8 cores, 1 Gbit/s | `saturate-withhold` at 20,000/s |
|---|---|---|
| 64 MB/s | Not run: it carries about 220,000/s | p99 998 ms |
| 150 MB/s | All acknowledged, p99 1,443 ms | p99 1,862 ms |

At 150 MB/s the limits of 49 peers would also exceed the link. So the peak needs `--data-budget`, and the pools and the rate of catch-up follow that one setting.

With memos of 1,500 bytes at 20,000/s, `censor-deadline` with `repeat-shards`, and links of 720 Mbit/s, every transfer got its receipt at a p99 of 2.1 s, as before.
At 470 Mbit/s, the slowest needed links are below the load, and clients shed 34%.

## What failed

- **Binding on one late block.** A tester paused a needed validator for 2.5 s, and the rate fell below the offered load just when the backlog needed it. One false grant during any stall reached the floor.
- **Receivers that applied a lower rate at once.** Data in flight then waited up to 4.6 s for admission.
- **A gradual return of the headroom after congestion.** It changed no p99.
- **Binding at once while the rate is still limited.** Three of four seeds of `large-memos` were unchanged, and one was worse. That p99 is sensitive to timing: unrelated changes moved seed 1 from 5.5 to 7.8 s, and then to 5.0 s.
- **Real links that stay full.** With a needed link of 2 Mbit/s, the p99 was 16 to 18 s, and with 20 Mbit/s everywhere it was 7.5 s. Credit for clients changed neither. A window of 0.75 s keeps that link full, so votes are lost and views fail. Those losses also raised the measured round trip by up to 1.9 s, which widens the window.
  Pacing a congested lane below its delivered rate, and a minimum filter on the round trip, are the next things to try.

## The exact rules

| | The own lane | All lanes together |
|---|---|---|
| Credit is | The reports that make a batch proposable | A *grant*: the measured throughput of a validator whose next block has been final for 7.5Δ. It is broadcast every 5Δ meanwhile, and never otherwise. |
| It binds when | A batch is not proposable after 15Δ | Successive final blocks are not durable after 10Δ, which neither f validators nor one stall can cause |
| Effect | The headroom falls to three of the largest transfers, so the lane sends what it has just delivered. | 90% of the lowest grant replaces the budget, at owners and receivers. Up to a third of that is left for the backlog. |
| It ends | 30Δ after the last batch that took over 5Δ | Gradually: the rate doubles in 35Δ, and grows 64-fold in 87Δ. |

These times use a Δ of at least 100 ms. They grow with the measured [quorum round trip](../docs/internals/protocol.md), because less data does not shorten a long path or a slow sync.

A high grant hides no lower one. A false low one counts only as far as the lag confirms it: down to about a quarter of the throughput at 20Δ. No grant lowers the rate below
1/64 of the budget, or below one transfer per lane and second.

## Draining the queues of slow links

None of these was kept. Each cell is the mean p99 in seconds. `slow-validators` has seeds 1 to 4, and `long-paths` seeds 1 to 3 unless stated.
The attack is the first scenario in [client-spreading.md](client-spreading.md#a-bank-above-its-lane-under-attack), with seeds 1 to 16 unless stated.

| Change | `slow-validators` | `long-paths` | Attack |
|---|---|---|---|
| None | 8.4 | 14.3 | 4.12; 3.81 with seeds 1 to 8 |
| A: a congested window holds 70% of the deliveries. With B and C: | 5.0 | 20.0 with seed 1, which fails its test | |
| B: congestion starts at 1.3 window periods instead of 2 | | | 4.03 with seeds 1 to 8 |
| C: the initial headroom shrinks in the last period before congestion | | 14.3 | 3.81 with seeds 1 to 8 |
| B and C | 4.7 | 14.9 | 4.42, with 46% more resends |
| Instead, that headroom shrinks from the first delay on | 6.3, against 7.4 with seeds 1 to 8 | 14.8 | 4.25 |

B and C nearly halve the p99 of slow links. But an owner cannot tell that queue from a batch that hostile validators and jitter delay, and the latency under attack comes first.
They also left the slowest receipt above 10 s in four of eight seeds, against six without them. A budget that fits the links does better: 1.5 MB/s gave 2.8 to 3.4 s.

## What credit has not replaced

Each mechanism was turned off alone, and each stays. The simulated figures are means of three seeds.

| Without | Loss |
|---|---|
| The pacer's limit on the rate | `busy` answers rose from 7,567 to 13,494 in `budget-overload`, and from 8,146 to 17,551 in `slow-validators`. Latency was no worse. Eleven tests of the client's model failed. |
| The pacer's ceiling | None in three scenarios. Two tests of the model failed: on refusals after an outage, and on goodput with late refusals. |
| Loans, which leaves only the spare rate | `large-memos` acknowledged 39,197 instead of 45,750. The slowest receipt of `budget-overload` took 3.7 s instead of 2.3. |
| The pause of live data | Two of four seeds of `saturated-lanes` failed a check. |
| Only the pause for a short lag | None in 24 seeds of `saturated-lanes` and two seeds each of four catch-up scenarios. It is the best candidate, but needs runs on real processes: the simulator has no limit for each path. |
