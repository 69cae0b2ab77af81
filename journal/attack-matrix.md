# Every attack on 150 machines, at commit 1157afc

These were the published figures of releases 0.3.0 and 0.4.0, with the targets of that time. [Later runs](machine-runs.md) replace them.

150 virtual machines with a virtual disk and 1 Gbit/s each, in three sites with round trips of 30, 60 and 80 ms. They have 4 cores unless stated, and their processors can differ by a factor of two.
Each site has its own load generators. The network is a user-space tunnel with 60,000-byte packets that runs on the validators' own cores, so a packet costs more than on a real network.

The benchmark runner ran commit 1157afc, with a new network for each run. The plans were `overview.toml`, `attacks.toml` and the 300 s runs of `worst-attacks.toml`.
**Each row is one run.** The busiest bank sends 30 to 50% of the traffic, and the faulty validators are spread over the sites. Attacks are timed from their start.
Unless stated, every transfer was acknowledged and every history matches the logs. **Bold** marks a missed target.

## 20,000 transfers/s

| Condition | Seconds | p50 | p99 | p99.9 | Worst bank's p99 | p99 target |
|---|---|---|---|---|---|---|
| No faults | 15 | 844 | 1,349 | 1,387 | 1,429 | 1,350 |
| The same in 0.2.0, just before | 15 | 896 | 1,404 | 1,487 | 1,525 |  |
| The same in 0.1.0, just before that | 15 | 801 | 1,293 | 1,326 | 1,380 |  |
| No faults, `--no-failover`; the delays between sites began 3 s late | 20 | 811 | 1,346 | 1,397 | 1,462 | 1,350 |
| No faults, 200 ms blocks | 20 | 455 | 583 | 626 | 760 | 600 |
| 49 crashed | 20 | 650 | 1,013 | 1,159 | 1,075 | 1,450 |
| 49 crashed, 1% packet loss between sites | 20 | 712 | 1,092 | 1,206 | 1,147 | 1,800 |
| 49 `invalid-shares` | 20 | 659 | 1,363 | 1,537 | 1,568 | 1,450 |

Some faults lower the p99, because they turn on the short interval. Without faults, 0.1.0 is still 56 ms faster.

## The worst attacks

49 validators are hostile. The targets are a p99 of 1,600, and 2,000 for the p99.9 and for the worst bank. At 80,000/s the p99 target is 2,000. **They are missed.**

| Attack | Transfers/s | Seconds | Cores | p50 | p99 | p99.9 | Worst bank's p99 |
|---|---|---|---|---|---|---|---|
| `censor-deadline` and `repeat-shards` | 20,000 | 300 | 4 | 1,564 | **6,408** | **8,245** | **6,636** |
| `split-vote-silent` and `flood-snapshots` | 20,000 | 300 | 4 | 1,179 | **3,700** | **4,319** | **3,860** |
| `censor-late` and `flood-kinds` | 20,000 | 300 | 3 | 743 | **1,689** | **2,512** | 1,749 |
| `split-vote-silent`, the result of `sim search` | 20,000 | 300 | 3 | 751 | **1,706** | **2,325** | 1,862 |
| `censor-deadline` and `repeat-shards` | 80,000 | 20 | 4 | 1,227 | **2,104** | 2,246 | 2,218 |
| `split-vote-silent` and `flood-snapshots` | 80,000 | 20 | 4 | 1,857 | **4,784** | 5,530 | 5,572 |
| `censor-deadline` and `repeat-shards`, 1,500-byte memos | 20,000 | 20 | 4 | **Failed; see below** | | | |

With large memos, 34,235 of 460,000 transfers had no receipt when the run ended. The others had a p99 of 21.6 s, and the history check is incomplete.

Three causes account for the slowest runs:

- **Consecutive hostile leaders.** Each one that is not yet on the skip list costs about 0.45 s. The protocol explains this.
- **Many small packets.** `repeat-shards` makes each validator forward shards in up to 20,000 writes a second instead of 1,700, and every round of votes then takes
  two or three times as long. Validators now pace these writes, which commit 1157afc did not. A prototype of that had a p99 of 1,723 over 25 s.
  It has not been timed for longer, or with large memos.
- **A full link.** `flood-snapshots` fills one validator's link. While 49 validators withhold their votes, every quorum needs that validator.
  Validators now read less unrequested data, which has not been timed on separate machines.

## Every behavior

45 s each at 20,000/s, on machines with 3 cores, or 4 for `hide-blocks`. A behavior that only adds messages ran beside one that controls the leaders. `after-faults.toml`
shares one run among five behaviors. A short run lies wholly in an attack's costliest part, before the skip list fills, and one series of hostile leaders decides its p99.

| Attack | p50 | p99 | p99.9 | Worst bank's p99 |
|---|---|---|---|---|
| `split-vote-silent` and `flood-snapshots` | 1,083 | **3,015** | **3,298** | **3,185** |
| `censor-deadline` and `repeat-shards` | 1,780 | **3,007** | **3,356** | **3,348** |
| `censor-late` and `flood-kinds` | 961 | **2,372** | **2,783** | **2,742** |
| `excused-nullify` and `hide-ancestors` | 980 | **2,131** | **2,451** | **2,246** |
| `censor-stall` | 789 | **2,115** | **3,053** | **2,201** |
| `censor-stale` and `saturate-unpaced` | 933 | **2,063** | **2,512** | **2,279** |
| `censor` and `delay-reports` | 921 | **1,992** | **2,615** | **2,494** |
| `censor-early` and `flood-batches` | 898 | **1,953** | **2,355** | **2,058** |
| `stale-candidate` and `skew-confirmations` | 760 | **1,895** | **2,735** | **2,168** |
| `saturate-withhold` | 910 | **1,871** | **3,083** | **2,494** |
| `scarce-all-lanes` | 829 | **1,867** | **2,372** | 1,992 |
| `split-vote-guard` and `fork-reports` | 910 | **1,867** | **2,360** | **2,027** |
| `censor-empty` | 756 | **1,862** | **2,084** | 1,938 |
| `withhold-finalization` | 758 | **1,862** | **2,854** | **2,002** |
| `split-vote-unfinalized` and `flood-votes` | 747 | **1,857** | **2,291** | **2,032** |
| `equivocate` and `fill-pool` | 664 | **1,848** | **2,240** | **2,218** |
| `deadline-cut` | 803 | **1,839** | 1,987 | 1,881 |
| `withhold-votes` and `saturate-pulsed` | 799 | **1,754** | **2,037** | 1,928 |
| `split-vote` and `delay-accusations` | 815 | **1,702** | 1,982 | 1,848 |
| `offset-seed` and `starve-upload` | 676 | 1,552 | 1,758 | 1,623 |
| `flood` | 795 | 1,487 | 1,615 | 1,977 |
| `hide-blocks` | 705 | 1,444 | **2,047** | 1,599 |
| `frame-leaders` and `release-backlog` | 762 | 1,433 | **2,688** | 1,821 |
| `exclude-leaders` and `drop-transfers` | 885 | 1,411 | **2,674** | 1,484 |
| `withhold-large` | 721 | 1,380 | 1,776 | 1,544 |
| `random-consensus` | 697 | 1,380 | **2,251** | 1,462 |
| `invalid-shares` and `forge-certificate` | 674 | 1,380 | 1,568 | 1,444 |
| `withhold-shards` | 853 | 1,343 | **2,595** | 1,664 |
| `mixed` | 656 | 1,323 | **2,251** | 1,380 |
| `withhold-batches` | 654 | 1,300 | 1,587 | 1,394 |
| `offset-shares` and `replay-transfers` | 673 | 1,300 | 1,499 | 1,394 |
| `censor-bank` and `echo-amplification` | 738 | 1,255 | **2,120** | 1,495 |
| `saturate-lanes` | 887 | 1,240 | **2,701** | 1,763 |
| `overtake` and `delay-transfers` | 707 | 1,237 | 1,401 | 1,525 |
| `silent` | 673 | 1,215 | 1,803 | 1,404 |
| `withhold-scarce` | 684 | 1,176 | **2,136** | 1,411 |
| `withhold-leader` | 676 | 1,153 | 1,909 | 1,297 |
| `strategies/after-faults.toml` | 764 | 1,119 | 1,867 | 1,346 |
| `withhold-partial` | 674 | 1,070 | 1,333 | 1,191 |
| `censor-last-flush` | 626 | 1,020 | 1,343 | 1,173 |
| `censor-intermittent` and `flood-statements` | 683 | 971 | 1,732 | 1,156 |
| `selective-delivery` | 681 | 959 | 1,162 | 1,092 |

## High rates, overload and recovery

These runs use the default data budget. They are shorter than the duplicate window: at 200,000/s a full one holds about 1.1 GiB, by calculation.
Machines with 8 cores, whose target is 300,000/s, have not been timed.

| Condition | Result | Target |
|---|---|---|
| 200,000/s for 60 s | p50 995, p99 1,271 | p99 2,000 |
| The same, and the busiest validator is killed | p50 947, p99 1,249 | p99 2,000 |
| 300,000/s offered, timed for 20 s after 6 s of warm-up | 223,413/s acknowledged, at a p99 of **16,180**. Clients shed too little and too late: **404,795 of 7.8 million transfers had no outcome** when the run ended, so it failed its checks. | 180,000/s, the rest refused at once, nobody behind |
| A 12 s partition into halves, at 20,000/s | The last waiting transfer had its receipt 3.6 s after healing | 4 s |
| Three validators restart after 40 s, while 46 run `withhold-batches` | Whole after 3.5 s: 12.4 times the live rate | 10 times |

## Where the time goes

At 20,000/s with no faults, from the validators' timelines.

| Stage | Floor at p99 | p50 | p99 |
|---|---|---|---|
| Waiting for the lane's flush | 1,000 | 380 | 871 |
| From the batch to its availability | 80 | 150 | 340 |
| Until it is proposed | 40 | 170 | 690 |
| Notarize votes | 40 | 40 | 100 |
| Finalize votes | 40 | 59 | 83 |
| Sequencing | | 9 | 18 |
| Stored votes | 40 | 36 | 75 |

The floors add up to 1,240. The percentiles do not add up, because a batch that leaves early waits longer for its proposal.

## Resources per validator

At 20,000/s with no faults, in the two runs above. The roofline is a sum of measured primitives.

| Resource | Roofline | Measured | Target |
|---|---|---|---|
| CPU | 0.07 core: 20,000 signatures at 2 µs, 12 ms of shares, 10 ms of hashing and 11 ms of consensus messages | Median 0.27 and **0.29** core; the busiest validator 0.43 and 0.49 | 0.27 |
| Memory | 130 MB for a full duplicate window | Median peak 146 and 149 MiB, before the window is full | 512 MiB |
| Network, received | 3.4 MB/s | 6.4 and 6.7 MB/s | |

Under `saturate-lanes` the median is **0.74** core, against a target of 0.7 for any attack. The largest peak on the 3-core machines was 431 MiB, under `flood-kinds`.
At 200,000/s the medians are 1.34 cores, 489 MiB and 40 MB/s received, of which the transfers themselves are 34.
