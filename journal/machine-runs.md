# Measured timeouts, credit and compact statements on separate machines

## Questions for the first run

One machine with 32 cores cannot carry 150 validators at 20,000 transfers a second, and the machine model misses measured rounds by more than 15%. So these need 150 machines:

1. Do measured timeouts end the listing of honest leaders, and what do they cost under the two worst attacks of 0.4.0?
2. Do compact statements lower a validator's CPU time or its rounds? Where does that time go?
3. Does credit carry 1,500-byte memos under attack, and 300,000 transfers a second without `busy` answers?

## First run

Commit 38414a45 ran `flow-control.toml` once, on 150 virtual machines with 4 cores and 1 Gbit/s, in sites 30, 60 and 80 ms apart. Processors differ by up to a factor of two.
The figures of 0.4.0 are single runs on other machines. No history contradicted the log. Times are in ms.

| Condition | Seconds | p50 | p99 | p99.9 | p99 of 0.4.0 | Median cores |
|---|---|---|---|---|---|---|
| No faults | 15 | 658 | 1,333 | 1,408 | | 0.37 |
| 200 ms blocks | 12 | 452 | 598 | 720 | 772 | 0.48 |
| `hide-blocks+flood-kinds` | 45 | 926 | 1,997 | 2,291 | 3,450 | 0.39 |
| `censor-stall+saturate-lanes+flood-votes+flood-statements` | 45 | 1,100 | 3,831 | 7,010 | 2,570 | 0.76 |
| 1,500-byte memos, `censor-deadline+repeat-shards`; failed, with 5 of 460,000 unfinished after 6 s | 20 | 2,201 | 5,627 | 6,993 | 6,488, and 25,103 refused | 0.78 |
| 300,000/s, budget 150 MB/s | 12 | 1,480 | 2,550 | 3,177 | 1,422 with 115 MB/s | 1.74 |

- Compact statements saved no CPU time. In one profile under attack, the tunnel and its kernel workers took 15% of the machine, and the validator 8%.
- The 3,831 has two causes. Five hostile turns and a guarded view stopped receipts for over 2 s. And at the attack's start, the busiest bank's excess waited 1.8 s and then 3.3 s at two hostile validators.
- At 300,000/s, clients resent 1.4 million times and got 535,000 `busy` answers.

### A client rule that did not help

The guess was that late receipts after a stall keep a client from leaving a validator that delivers nothing, because `evaluate_attempt` needs most receipts to be on time.
Dropping that condition for such validators changed nothing in 12 seeds with 16 validators. With 31 validators, 150 ms of jitter and a bank above its lane's rate, the p99 was 2.9 to 4.9 s in eight seeds.
The rule left five unchanged, gained 0.7 s in one, and in another raised the p50 from 1,392 to 1,750. It was removed.
A censored transfer costs at least two latencies unless it has a copy from the start, which is untried.

## Questions for the second run

1. What do the search's three worst attacks cost on machines?
2. Did the code, the larger budget or the machines make 300,000/s slower? Both versions must run on the same machines, with one budget.

## Second run

Commit e0f6aab5 ran `search-results.toml` once, on other machines of the same size. They were much slower: the median machine lost 12% of its time to its host, and the worst five 44 to 55%.
In the first run, those were 5%, and 25 to 37%. No history contradicted the log, and the three attacks ended with every transfer acknowledged.

| Condition | Seconds | p50 | p99 | p99.9 | Median notarize round |
|---|---|---|---|---|---|
| `inflate-delays+repeat-shards` | 60 | 5,055 | 27,265 | 30,204 | 500 |
| `split-vote-silent+hide-ancestors` | 60 | 2,512 | 6,504 | 10,717 | 290 |
| `stale-candidate+repeat-shards` | 60 | 3,373 | 8,002 | 12,605 | 461 |

- **The plan had no control at 20,000/s, which was a mistake.** It cannot tell how much is due to the attacks, the machines or the code. Short simulations had given 4.4, 3.7 and 3.4 s.
- The first attack nearly stopped receipts for 23 s, in the stored round, whose p99 was 14 s. One honest validator took a mean of 2.3 s to sequence a block, against 23 ms at the median, and validators logged `catching up` three times.
  The guess was that every quorum needed a validator that had fallen back to downloads. [The cause](needed-validator.md) was the fetching of batches after them.
- Clients waited up to 28 s at one validator in that run.
- Both runs at 300,000/s are invalid, because a generator did not finish. The others got 219,000 receipts a second with a p99 of 12.2 s from this commit, and 235,000 with 5.3 s from 0.4.0.
  With the first run, that suggests a regression, and does not prove it.

## Questions for the third run

A change of members through the validators has run only with 31 processes, and loopback cannot drop unsynced writes of 150 validators.
Does `fault-run.toml` keep every promise with 49 hostile members, two power cuts, a replaced member and a wipe? How long does the change take?

## The third run's median

The run kept every promise, but its p50 was 1,591 ms, against 926 ms for 45 s of the same attack on other machines. The backlog of the clients gives the mean latency of each period, and saved receipts give the rates.

| Seconds | Period | Mean latency, s | Blocks/s | Views/s |
|---|---|---|---|---|
| 15 to 30 | Before the proposal of the change | 2.0 | 2.5 | 2.5 |
| 30 to 53 | Key ceremony | 2.0 | 2.5 | 2.5 |
| 80 to 130 | Key ceremony, after the first cut | 1.8 | 2.4 | 2.6 |
| 130 to 183 | Until the handover | 2.1 | 2.2 | 2.4 |
| 190 to 240 | New epoch, with the wipe | 1.6 | 2.8 | 3.0 |
| 240 to 398 | New epoch, in three parts | 1.4 to 1.5 | 2.9 to 3.2 | 3.4 to 3.6 |
| 423 to 449 | After the second cut | 1.7 | 2.7 | 3.2 |

- Nothing grows with time, the delay precedes the ceremony and the cuts, and the short interval stayed on.
- Slow machines explain it best. Steal time was 31% of the demanded CPU time at the median host, and 58 to 68% at five honest ones. With 49 votes withheld, the quorum of 101 needs the slowest of them.
  The handover added a 102nd honest member. Validators logged `not keeping up with the load` 835 times before it, and twice afterwards.
- The skip list is only in memory. A new epoch and a cut of all validators empty it, so the same hostile leaders fail again. That may explain the last row.
- A difference in the code is not excluded. The faster run had another commit, and its steal time was not kept.

The time after the cuts is in [its own entry](bugs/stall-backlog-collects-at-censors.md).

## Questions for the fourth run

Simulations reproduced the 23 s stall and the slower peak, and both have fixes. Do they hold on machines? This plan has a control, and alternates both versions at the peak.

## Fourth run

Commit 8217241b ran `search-results.toml` once. The median machine lost 5% of its time to its host, and the worst five 22 to 35%. No history contradicted the log.

| Condition | Seconds | p50 | p99 | p99.9 | Median cores |
|---|---|---|---|---|---|
| No faults | 10 | 917 | 1,533 | 1,711 | 0.27 |
| `inflate-delays+repeat-shards` | 45 | 1,252 | 3,241 | 3,502 | 0.46 |
| `split-vote-silent+hide-ancestors` | 45 | 1,803 | 7,314 | 7,863 | 0.46 |
| `stale-candidate+repeat-shards` | 45 | 956 | 2,432 | 3,138 | 0.43 |
| 300,000/s, release 0.4.0 | 10 | 1,023, 954 | 1,360, 1,487 | 2,027, 1,652 | 1.44, 1.26 |
| 300,000/s | 10 | 1,130, 1,133 | 7,805, 1,745 | 8,842, 2,073 | 1.32, 1.40 |

The second peak run of each version failed its check, because one validator had not reached the compared height.
No validator was behind when an attack began, so the run did not test [that fix](needed-validator.md). [The peak](peak-load.md) has its own analysis.

## Questions for the fifth run

Release 0.4.0 had a p99 of 2.5 s with 300 validators, and 20 s under attack. Only simulations show what compact statements and measured timeouts change at that size. What does `large-network.toml` give on 300 machines?

## Fifth run

Commit 29b17de9 ran it once, on 300 machines with 4 cores. The median machine lost 2.5% of its time to its host, and the worst five 17 to 23%. Both runs passed their checks.

| Condition | Seconds | p50 | p99 | p99.9 | Median cores | Median MB/s received |
|---|---|---|---|---|---|---|
| No faults | 20 | 683 | 1,373 | 1,914 | 0.68 | 10 |
| 99 run `hide-blocks+flood-kinds` | 45 | 2,390 | 4,967 | 5,407 | 0.56 | 6.3 |

- Without faults, the network used the short interval throughout, at four views a second. That lowers the p99 and raises the CPU time. Why it did so was not examined.
- Under attack, 34 of 85 views were nullified, and the median round took 250 to 300 ms instead of 60. The attack may differ from the one that gave 20 s in 0.4.0, and the machines did.
- 600 machines were not tried, because 300 missed their target under attack.

## Questions for the sixth run

What are the final code's figures, and does it still pass `fault-run.toml`? Machines vary so much that only `reference.toml`, which alternates it with 0.4.0 on the same machines, can show a gain or a loss.

## Sixth run

Commit d4185b48 ran both plans. [Performance](../docs/reference/performance.md) has the figures.

- One attack [stopped receipts](bugs/saturated-lanes-stop-receipts.md).
- Alternating runs of `hide-blocks+flood-kinds` had a median p99 of 4,942 ms, against 5,131 for 0.4.0. That is within the spread, so the first run's 1,997 against 3,450 is no evidence of a gain.
- At 300,000/s the order of the versions was the reverse of the fourth run's. The current one had half of the resends and a quarter to a third of the `busy` answers.
- The hosts started 8 s late, and so skipped the current version's run without faults. Release 0.4.0 had a p99 of 1,465 ms there.
- The fault run failed one check: a generator's `bench check` did not finish in 138 s, for an unknown reason. It was not repeated. Its other checks passed.
- The client's rule for backlogs changed little: the slowest receipt after a power cut took 19.8 s, against 21.0 in the third run.
