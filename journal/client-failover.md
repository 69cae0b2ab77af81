# When a client resends, and to whom

## The problem

The headline figure is p99 at the client with 49 of 150 validators faulty. A third of the traffic prefers a
faulty validator, and half if the busiest bank's is among them. Every second that the client takes to
notice is 0.8% of a 60 s run, so detection time decides p99.

Fast resending is also how an overloaded network collapses: a resend takes block space although the
sequencer drops it. From one timeout the client cannot tell a censor from a stalled or full network.

## How it was measured

`Submitter` has no socket or clock, so `crates/morrow-client/tests/client/support/model.rs` runs it in
virtual time against first-in, first-out lanes, one-second blocks and 240 ms from cut to receipt. Without a
fault p99 is 1,220 ms. All numbers are from this model unless stated, and are deterministic:

    cargo test -p morrow-client --test client failover -- --nocapture --test-threads 1

## Options not built

| Option | Why not |
|---|---|
| Send every transfer to two validators | Doubles the load, and both are faulty for 11% of transfers |
| A timeout that adapts to observed latency | A hostile validator supplies the samples and can raise it |
| HTTP/2 pings for liveness | They say nothing of readiness or identity. A heartbeat on the stream carries both, and its index stops two addresses of one validator from counting twice toward f + 1. |
| A status call as the probe | A censor answers it. Only a real transfer tests ordering. |

## The design

Blame needs a comparison: a validator is suspended when a transfer sent later, elsewhere, has its receipt on
time. A stall produces no such evidence, so it suspends nobody. Resends without evidence draw on a small
budget, and double as the probes that produce evidence for a client with only one active validator.

## What went wrong on the way

**Overload.** 16 validators, blocks of 1,000, lanes that hold 500, and 40,000 transfers at twice the capacity.
The floor is 41 blocks.

| Version | Blocks | Resends | `busy` answers | p99 |
|---|---|---|---|---|
| First: any later receipt is evidence; the window quadruples each block | 57 | 96,963 | 80,837 | 43 s |
| Only receipts on time are evidence; slow window growth after `busy`; oldest transfer first | 70 | 49,176 | 21,078 | 49 s |
| A delivering validator is left alone while transfers wait for capacity | 42 | 3,435 | 3,387 | 21 s |

The second row was a wrong guess: it cut refusals and made goodput worse. One lane that had just drained
delivered on time, which was evidence against all 15 others, and their queues were resent into it.

**Censors.** 49 of 150, with the busiest, start to censor 5 s into a 60 s run.

| Version | p99 |
|---|---|
| Each transfer is resent at its own timeout | 2,660 ms |
| All of an overtaken validator's transfers move together | 2,330 ms |
| A validator with no receipt in the latest block is not counted as having a backlog | 1,550 ms |

Receipts from just before the attack had made the censor look busy for one more timeout.

**Late refusals.** A validator that says `busy` after 1.5 s never times out and was never suspended: p99
2,670 ms, with 10,703 refusals. Suspending for a late refusal gives 2,230 ms and 2,514. A validator that drops
its stream every 1.5 s had the same opening, so losing a stream with transfers in flight now suspends too.

**Missed heartbeats.** The model did not find this one. On real processes at 200,000/s, with the network
behind, a shard made 2.1 million resends for 1.25 million transfers. The likely cause was starved validators
missing heartbeats, since silence resent everything for free. With heartbeat gaps added to the model, for
100,000 transfers:

| Version | Resends |
|---|---|
| Silence always moves everything | 183,253 |
| Only while most receipts are on time | 28,487 |
| (Also require capacity for the size of the move; dropped, as it cost a single bank 530 ms of p99) | (27,755) |
| A receipt from an abandoned attempt counts as late | 22,847 |
| Budget of 5% of submissions, not 10% | 19,445 |

About 14,000 of those come in the first 3.5 s, before receipts show that the network is late. The real
overload run was not repeated.

**Two faults of the model.** It dropped the admitted transfers of a validator that began to refuse, which made
every refuser a censor. That combination is now its own case, `BusyCensor`, under the censors' limits. It
was also changed to answer a duplicate at once. A review showed that a validator does not: the duplicate takes a
slot in the next block. With that undone, a false `invalid` cost 1,260 ms at p99, because the client ignored the
liar's valid receipts too. It now ignores a validator only for a false proof. The figures above predate this.

**Censors that start in mid-block.** A second reader found that every test began its attack on a block boundary, and that
none limited a censor's resends. With the start moved in steps of 200 ms, in 30 s runs, the 1.8 s timeout often fired just
after a cut, and the resend lost another block. Blaming a validator for one missed block had been rejected unmeasured, on a
guess of 0.3 s of gain. With a margin it is safe enough: the block must hold a transfer that was sent well after.

| Worst start, p99 and maximum in ms | Censoring | Late `busy` | Delaying |
|---|---|---|---|
| Timeout only | 2,300 and 3,230 | 2,660 and 4,310 | 2,580 and 3,240 |
| Also when overtaken by 2Δ | 1,780 and 2,440 | 2,280 and 2,990 | 2,340 and 3,040 |
| **Also when overtaken by 4Δ** | 1,780 and 2,490 | 2,280 and 2,990 | 2,370 and 3,040 |

The larger margin costs almost nothing. In the simulator (31 validators, 150 views, three seeds) p99 moved by under 3% for
`censor`, `censor-stall`, `mixed`, `withhold-batches` and `chaos`, so hostile leaders gained nothing from the rule. On seven
real processes with two censors, p99 was 2,288, 2,693 and 2,574 ms before and 2,580, 2,047 and 2,306 after: the ranges overlap.

**A single bank.** It compared its validator with one other, a censor a third of the time. Comparing with eight cut p99 from
3,540 to 2,980 ms and the maximum from 5,230 to 4,230, with 49 scattered censors. With censors at consecutive indexes it gains
nothing, because the round robin picks eight of them.

## Result of the first design

| 49 of 150, from second 5 | p99 of the whole run | Maximum | Resends of 120,000 |
|---|---|---|---|
| Honest | 1,220 ms | 1,230 ms | 0 |
| Crashed | 1,220 | 1,230 | 1,233 |
| Frozen | 1,260 | 2,230 | 1,820 |
| Always `busy` | 1,230 | 1,270 | 3,538 |
| False `expired` | 1,230 | 1,240 | 251 |
| False `invalid` | 1,230 | 1,240 | 1,728 |
| Censoring | 1,340 | 2,480 | 1,967 |
| Censoring and `busy` | 1,270 | 2,230 | 2,283 |
| Delaying by 4 s | 1,300 | 2,490 | 1,967 |
| Late `busy` | 1,300 | 2,550 | 1,967 |
| Dropping the stream | 1,300 | 2,230 | 1,967 |

For the last five, p99 from second 10 on is at most 1,240 ms. A 15 s stall suspends nobody and resends under 6,000 of
60,000 transfers.

## One bank among hostile validators

Nearly every test above used one client for all banks, which knows every validator's record. A real bank knows only its
own validator. On 150 machines under `withhold-batches`, p99 was 5.7 s with many `busy` answers and resends, and one guess
was that a refusal sends transfers through hostile validators in series. `tests/client/routing.rs` models one bank. It adds
a validator that says `busy` after 350 ms, and a relay, which orders nothing but is first with the receipt of anything that
another lane orders. The model shows that the mechanism exists. It does not show that it caused the run on 150 machines.

| Case | Cause | Rule | Before | After |
|---|---|---|---|---|
| The own validator is `busy` for 300 ms, among 49 censors | A refused transfer returned only after all 149 others | Copy to the preferred validator | maximum 2,440 ms | 1,440 ms |
| Commits take 1.8 s, among 49 relays | A relayed receipt counted as overtaking the validator that had ordered the transfer | Contested receipts earn no credit | p99 5,640 ms, 50 suspensions | 2,780 ms, none |
| The own validator is a relay | It looked like a backlog | A few new transfers bypass it | `unknown` after 60 s | maximum 6,380 ms |
| The own validator is down, and 49 censors come first | One timeout each, in index order | Random order; 1, 4, 16, 50 recipients | `unknown` after 60 s | 6,240 ms in the worst order |
| One validator delivers before the load starts | It alone was proven, so it got everything and stayed so | Four must be proven, and others get probes | 10,001 of 10,001 transfers | at most 134 |
| 80,000/s, and the lane misses every third block | Each miss resent the whole backlog | A budget for bulk resends | 288,901 resends | 55,663, with the same p99 |

Each row is the case that its rule was written for. The rules were not measured one at a time.

| Option | Why not |
|---|---|
| After `busy`, wait a block for the own validator | By reasoning, not measured: a lane that is really full would add that wait to every transfer, and so would a validator that always refuses |
| A receipt for a copy ends a suspension | A relay would end its own, again and again |
| Suspend for an `expired` that is early by the client's clock | A slow clock suspended honest validators. Now the transfer's receipt convicts the claimants. That comes a block later: 4,173 resends of 120,000 instead of 251, with the same p99. |

What went wrong on the way:

- **No copy was ever sent.** The client declared an overload whenever a transfer waited and *any* validator was full, which one
  `busy` satisfies. Now every healthy validator must be full. Under real overload this costs refusals, 6,413 instead of 3,387
  for 40,000 transfers, and no blocks.
- **Widening made overload worse:** 7,642 resends instead of 2,687, and 46 blocks instead of 43. A timeout at a validator that
  still delivers no longer counts as a failure.
- **Copies under overload** gave 20,691 resends against the test's limit of 20,000. I first blamed the widening, and then the
  preferred validator's own backlog. Neither change moved the number. Counting showed 1,440 copies. They now stop while most receipts
  are late and some are stale, which gives 19,138, against 18,867 without any of these rules.
- **Copies help a relay.** If the preferred validator gets a copy of everything, it can contest every receipt. So copies stop once
  it holds a stale transfer, or has been suspended for 7.2 s.

## Open

- A validator that keeps receipts just under the 1.8 s timeout is never suspended. `client-spreading.md` has since dealt with that, and replaced the window.
- A hostile leader that omits an honest lane can get its validator suspended. If that repeats within two minutes, the suspension
  outlasts the copies, and some transfers pay one timeout at a hostile validator.
- Validators that deliver and then turn hostile cost up to 2,740 ms once.
- A single bank learns more slowly than a client that speaks for all banks.
