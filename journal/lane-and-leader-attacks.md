# Attacks on the lanes' capacity and the leaders' deadlines

## Problem

A review of the code, by a model, found ways to halt or slow the chain that no attacker exercised. They had
to succeed against the old rules before a redesign could claim to stop them.

## Results against the old rules

Commit b56d221 has the attackers, and the lanes and leader rules of 6cbc05c. Each row is
`morrow sim run --scenario NAME --seed 1 --rate R --views V`, with 150 validators of which 49 are hostile.
`withhold-votes` and `split-vote-silent` are the controls. Times are in ms. One seed gives only a rough tail.

| NAME | R | V | p50 | p99 | Longest block gap | Remark |
|---|---|---|---|---|---|---|
| `withhold-votes` | 20 | 30 | 781 | 1,268 | 1,058 | |
| `withhold-votes` | 20,000 | 16 | 822 | 1,337 | 1,034 | |
| `fork-reports` | 20 | 30 | | | 70,121 | P4 `stall`: no block after height 6 |
| `scarce-all-lanes` | 20 | 30 | 917 | 3,086 | 2,971 | Seeds 2 and 3: p99 2,814 and 2,845 |
| `scarce-all-lanes` | 20,000 | 16 | 8,397 | 41,472 | 13,052 | |
| `echo-amplification` | 20 | 30 | 862 | 2,534 | 1,113 | |
| `echo-amplification` | 20,000 | 16 | 850 | 6,448 | 1,078 | P4 `unanswered-transfer` |
| `saturate-lanes`, 49 MiB | 20 | 30 | 740 | 1,269 | 1,054 | |
| `saturate-lanes`, 49 MiB | 20,000 | 16 | 771 | 1,365 | 1,119 | |
| `saturate-lanes`, 128 MiB | 20 | 30 | 786 | 2,107 | 1,114 | From a scenario file; the default since ae3552f |
| `saturate-lanes`, 128 MiB | 20,000 | 16 | 861 | 3,712 | 1,112 | The same |
| `split-vote-silent` | 10 | 1,000 | 705 | 2,331 | 4,413 | |
| `stale-candidate` | 10 | 1,000 | 708 | 3,418 | 4,572 | |
| `withhold-finalization` | 10 | 1,000 | 697 | 7,149 | 4,008 | |
| `withhold-votes` | 10 | 200 | 766 | 1,277 | 1,066 | 1.0 views a second |
| `deadline-cut` | 10 | 200 | 704 | 1,629 | 1,628 | 2.7 views a second |
| `frame-leaders` | 10 | 200 | 765 | 1,393 | 1,149 | 1.5 views a second |

No attacker was blamed in any run. The last two aim at an inclusion rule and a skip list, which the old rules
lack, so they mostly raise the block rate. All eight also ran as 2 of 7 processes on loopback, where every
one of 3,500 transfers got a receipt.

## Design

| Question | Options | Choice |
|---|---|---|
| How do separate processes agree on false reports? | Derive the batches from a fixed index; send the ids to the colluders | Send them. A derived index is wrong once another behavior moves the lane. |
| How does `saturate-lanes` build batches? | Its own batches of replayed transfers; submissions to the wrapped validator | Submissions. They are new, valid and within every window, whatever the lanes' format. |
| Whom does `echo-amplification` target? | A random validator; the busiest lane | The busiest lane. At light load only the target's own batches wait behind its echoes. |

## What failed

- `frame-leaders` first changed nothing. It hid the members' reports from the leader, but validators without the batch
  fetched it at f + 1 reports and completed the leader's quorum. Sending the parent to everyone at the same time did
  nothing either. Sending it 1.5Δ later makes those validators wait for the tip instead of fetching it.
- `stale-candidate` first had its ordinary views notarized at the timeout, which ends a view one delay sooner than silence.
- `saturate-lanes` without pauses did not finish 8 views in 300 s, and over half of the time was in SHA-256. The simulator
  therefore runs it in bursts. Short memos did not make 49 MiB harmful: p99 was 1,274 ms with none.

## Against leases, the inclusion rule and the skip list

A mechanical port left several attackers harmless. Chains of 60 batches exceeded the new windows, a batch with one honest
holder was never available, and the observer of the view timeout missed that a notarize vote counts as `Ready`.

The first search then found a fault in an attacker. `withhold-batches` repeated a colluder's report if all of its batches
were the sender's, which is true of a report with echoes only. The members repeated it for ever, and the run took 48 GB.

## Continuous saturation with limited ingress

On 150 machines, `saturate-lanes` saturated the slowest receiver at about 45 MB/s, and each quorum step took 70 to 110 ms instead of 45.
The simulator had no such limit and attacked 3 of 64 views. It now attacks continuously, and a machine receives 90 MB/s divided by its CPU slowdown.
A control message waits for the backlog for up to 45 ms. The backlog has no limit, whereas a real sender would drop messages.

These runs are at 74b84fb and 150 validators. The attack covers the first 24 views, about 7 s, so they are no steady state.

| Hostile votes | Transfers/s | Result |
|---|---|---|
| Withheld | 20,000 | The p99 is 2,733 ms for the banks within their share, and 7,597 ms for the busiest. The longest block gap is 1,109 ms. |
| Cast | 200 | The p99 is 4,326 ms. Quorums do not need the slow receivers, so 16 of them were at height 2 when the chain was at 21. After the attack a validator held 387 MiB of batches, which fails `lane-over-budget`. |

The first runs never ended, because the slow receivers could not catch up while the attack lasted. It now ends with the clients' load.
A virtual second of the attack costs about 30 s of CPU time. Each receiver's check of each shard's Merkle path is a third of that, and is not shared.
