# What a stall may cost clients

`leader-rules.md` has the design that replaced parts of this one.

## Problem

The guard bounds views, not time. The target is a p99 of 2.5 s under the worst sustained attack.
`pace.md` has the design that these measurements started from. All figures are simulated, on the
reference network, from submission to receipt, in ms.

## Each mechanism alone

31 validators, 10 hostile, 4,200 views per row, 5 transfers/s. Each row changes one field of
`[timing]` in the output of `sim run --print-scenario`.

| Attack | Turned off | p50 | p99 | p99.9 |
|---|---|---|---|---|
| `censor-empty` | nothing | 805 | 2,032 | 2,258 |
| | overdue rule (`overdue_age = 1000000`) | 974 | 4,323 | 6,867 |
| `censor-stall` | nothing | 793 | 2,192 | 3,664 |
| | overdue rule | 829 | 2,536 | 3,866 |
| | strict flush (`strict_flush_period = 0`) | 834 | 2,483 | 3,763 |
| | all strict timings (`strict_interval_count = 0`) | 844 | 2,613 | 3,782 |
| `split-vote-silent` | nothing | 749 | 2,242 | 3,224 |
| | strict flush | 755 | 2,248 | 3,261 |
| | all strict timings | 809 | 2,381 | 3,158 |
| `split-vote-unfinalized` | nothing | 779 | 1,890 | 2,867 |
| | all strict timings | 887 | 2,323 | 3,232 |

## Censoring inside the overdue age

Lanes flush two leads and one lead before the proposal, and reports wait up to 2Δ. So no batch of the
current interval was overdue when a proposal arrived. One hostile leader could omit them all and earn
a whole interval, and the hostile leaders after it stalled those transfers further. `censor-stall`
had a p99 of 2,546 at n = 31 and 2,590 at n = 150.

| Candidate | Result |
|---|---|
| After a late block, flush every 2Δ and report within Δ | Kept: 2,546 to 2,251 on the same seeds. It costs up to five batches per lane and interval, only while blocks are late. It first measured 1,984 against 1,957, because the attacker was broken (`attackers.md`). |
| Always flush early | Not built. Every fault-free block would pay n² more messages. |
| Judge by when a batch was received, not by when it was available | Not built. Honest blocks would look incomplete once delays exceed about Δ / 2, and the pace would be lost. |
| Take the pace from the voter's clock, so that timestamps cannot move it | Not built. I expected early and late blocks with false timestamps to be the worst attacks, but they reach only 1,842 and 1,453. |

An attacker that never stalls stays outside the strict timings, and gains one interval: `censor-stale`
has a p99 of 2,098 and a maximum of 2,334.

## Scarce data

| Step | Attack | p99 |
|---|---|---|
| Fetch one batch at a time from random reporters | 60 small batches, n = 16 | 9,274 |
| An urgent retry asks up to f + 1 reporters, and the peer that answers sends the ancestors | the same | 1,440 |
| | 2 MB, n = 31, 12 views | 4,282 |
| Answers of 384 KiB instead of 1 MiB | the same | 4,563 |
| Wait 0.2Δ for the rest of an answer before asking for a parent | the same | 1,898 |

I first blamed the holder's uplink for the 2 MB case. In fact each batch was verified before the next
one arrived, and caused a new request for all the rest. The uplink is still a floor: 100 copies of
2 MB take 1.6 s at 1 Gbit/s, unless early fetchers serve the others.

Having the holder push the chain was rejected on paper. It cannot tell 49 false reports from 49 true
ones, so either nobody pushes or 52 holders all do.

## Attacks that evade the strict timings

The strict timings and the halved interval both start from a late block, so I looked for attacks that
cause none, or few. All figures are the p99 in ms at n = 31, with `--rate 3`, over 2,400 to 9,600 views.

| Change, each on top of the previous | `censor-late` | `censor-deadline` | `censor-intermittent` | `censor-stall` |
|---|---|---|---|---|
| None | 2,752 | 2,861 | | 2,277 |
| A proposal that precedes a planned flush makes it due, and a batch ordered one interval plus 5Δ after its report turns on the strict timings | 1,505 | 2,254 | 2,894 | 2,190 |
| A strict period that follows another within 120 intervals lasts 120 | | 1,762 | 2,283 | 2,008 |

The first two changes were measured together. The trace of `censor-late` attributes its gain to the first:
validators disagreed on the halved interval, so at one that had not halved it every proposal arrived before
the planned flush and moved it to the next interval. One transfer stayed queued for 4.9 s.

`censor-deadline` proposes a stale cut at 2.7Δ, with a timestamp that moves the next pace time by as much, and
releases the finalization just inside the 4Δ wait. No view is late, yet two such leaders in a row hold a transfer
for 3 s. Judging the age of the ordered batches covers every way to combine such delays. The threshold is 5Δ
because, by calculation, a batch that just misses an honest leader's cut is already 3Δ over the interval. The age does
not count toward halving, since an overloaded network has old batches too.

`censor-intermittent` stays under that threshold until the election gives three hostile leaders in a row, stalls,
and waits for the strict period to end. With 30 intervals that is one stall in about 57 blocks, more than the 1% that
a p99 ignores. A fixed period of 120 intervals gave 2,277, but would charge a healthy network two minutes for
every late block. Lengthening only a repeated period gives the same figure.

My first version of that attack measured 2,355, and I nearly reported it. The validator inside each hostile
member had halved its own interval, so half of the hostile proposals were early.

## A shorter interval under attack

On 150 machines, three runs of 55 s under `censor-stall` gave p99 3,533, 3,076 and 1,755. Part of that was the flush lead
(`flush-timing.md`), and part the length of the runs: 1% of 55 s is half a second, so p99 was the longest stall.

A stall delays the transfers that were already waiting. With a shorter interval fewer are, but hostile leaders get
more turns. By calculation the net gain is about 220 ms. Simulated at 31 validators, 8,400 views per cell, p99:

| Interval from the third late block | `censor-stall` | `split-vote-silent` |
|---|---|---|
| 1,000 ms | 2,154 | 2,174 |
| **500 ms** | 1,933 | 2,011 |
| 333 ms | 1,813 | 1,902 |
| 250 ms | 1,894 | 1,947 |

333 ms would gain another 110 ms for three times the consensus work, on a network that may be late because it is short of
CPU time. `attackers.md` has the attacks that adapted to this rule, and the further rules that they led to.

Rejected on paper: nullifying at 2Δ when no proposal has come, because a leader that shows its block to 52 validators
still costs 3Δ; and suspending leaders that failed, because a partition before stabilization would get honest ones skipped after it.

## What remains

Silent leaders cost as much as `censor-intermittent`, with a heavier tail. Each costs about 340 ms in an ordinary view. A hostile rank of a
guarded view costs 540 ms, because it gets 52 validators to endorse and wait 5Δ, and that doubles at
ranks 3 and 6. Runs of four or more hostile leaders decide the p99, so it converges slowly: one gap
of 8.6 s moved the p99 of 1,800 views at n = 150 to 3,107. With the halved interval, the same
seeds (0 to 5) had a gap of 8.1 s and a p99 of 3,642, while 12,000 views of other seeds give 2,200.

Two candidates were not built. Dropping the doubling by rank would cut that gap to about 5 s, and slow
the recovery when real delays exceed Δ. Skipping leaders that failed before gives nothing against
members that behave until they strike.

## On 150 machines again

At 20,000/s, three runs of 300 s under `censor-intermittent` gave p99 1,510, 1,320 and 1,688, far below the simulator's 2,299.
I did not trust that as the worst case, since simulated attackers have no network delay, and ran `censor-stall` too. Three
runs of 120 s gave 6,599, 3,203 and 2,103, against 2,253 simulated.

The first run had one gap of 6.0 s over four views, and six closed ranks in all. Three hostile leaders and six hostile members in a
row would take 5.8 s, about half of it in the doubled timeouts from rank 3. That has a chance of about 1% in such a run; the
leaders were not recorded, so it is an inference. Without the doubling it would have been about 4.3 s. The second run had no
closed rank and no gap over 1.7 s between block timestamps, and five notarized views without a finalization certificate at the
validator that was read. Its tail is unexplained. The shorter interval has therefore not been shown to help on real machines.

## Twenty minutes from an attack's start

    scripts/measure-stalls

The network is the reference one: 150 validators, 49 of them hostile, and one-second blocks, here at 20 transfers/s. Each row is seed 1 at commit 1157afc.
Attacks that flood or saturate run for five minutes. The targets are a p99 of 1,600 and a p99.9 of 2,000, and **bold** marks a miss.
The table has the seven worst of 54 attacks. Withheld votes alone give a p99 of 930.

| Scenario | p50 | p99 | p99.9 | Longest gap | Hostile blocks | Violations |
|---|---|---|---|---|---|---|
| `saturate-lanes` | 505 | **1,704** | **2,469** | 1,032 | 34% | not-caught-up |
| `hide-blocks` | 637 | 1,426 | 1,846 | 1,137 | 18% | none |
| `deadline-cut` | 657 | 1,370 | 1,561 | 966 | 27% | none |
| `late-stalls.toml` | 655 | 1,368 | 1,588 | 955 | 26% | none |
| `censor-stall` | 603 | 1,356 | **2,077** | 2,212 | 8% | none |
| `split-vote-silent` | 601 | 1,310 | 1,805 | 1,658 | 0% | none |
| `stale-candidate` | 601 | 1,304 | 1,896 | 1,651 | 0% | none |

`saturate-lanes` limits its slowest machines to 45 MB/s, which is less than the data budget. Those fall behind.

## Uneven machines

These runs have 150 validators on preempted machines, and an attack that starts after three blocks. Each figure is one seed.

| Attack | Transfers/s | Seconds | p99 | Target |
|---|---|---|---|---|
| `split-vote-silent` | 20,000 | 60 | **2,272**, **2,565** | 2,000 |
| `hide-blocks` | 100 | 300 | **1,795** | 1,600 |
| `stale-candidate` | 100 | 300 | **1,666** | 1,600 |
| `stale-candidate` with Δ = 60 ms, 5 µs per packet and no slow machine | 20,000 | 60 | 1,290, 1,290 | |

The [worst known attack](first-minute.md#at-150-validators) is `inflate-delays` with `repeat-shards`. Its first 8 s had a p99 of 4,352.

## A slow validator

    cd harness && python3 -m fault_harness.slow_validator ../target/release/morrow --chart chart.png

f validators withhold their votes, so every quorum needs the one whose disk is slow. [Timeouts follow its delay](../docs/internals/protocol.md#the-timeout-unit), and a receipt takes about seven of its syncs.
Each point is one run of 40 s. The processes shared three cores of a busy machine.

![The p99 latency rises in proportion to the sync time](../docs/images/slow-validator.png)

| p99 at a sync time of | 0 | 50 | 100 | 200 | 300 | 500 | 700 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| 7 processes | 1,122 | 1,304 | 1,247 | 2,224 | 3,471 | 5,255 | 8,020 | 10,191 |
| 150 simulated | 951 | 954 | 1,159 | 1,861 | 2,542 | 3,933 | 5,347 | 7,667 |

Hostile validators that also propose nothing cost more. With 16 simulated validators, the first minute's p99 was 5.0 s at 300 ms, 10 s at 600 ms and 17 s at 1,000 ms.
If they hide the slow one too (`deflate-delays`), it was 5.3, 10 and 20 s. Each is the median of four seeds.
The [smallest quorum](../docs/operate/operations.md#choosing-the-quorum) does not need one slow validator: at 18 validators and 300 ms, it gave 1.3 s instead of 5.0 s.

## Leadership after partitions

    morrow sim run --scenario exclude-leaders-then-withhold --validators 31 --duration 4200 --rate 4 --seed 1 \
        --set load.warmup_ms=109000 --show events

The partitions fill the skip list with honest proposers. Counted from the events:

| Period | Blocks | Hostile | Expected |
|---|---|---|---|
| From stabilization until those listings expire, 109 to 394 s | 1,163 | 46.4% | At most 47.6%, with a standard deviation of 1.5 |
| The rest of the 70 minutes | 4,172 | 32.0% | 32.3% |

Only the expected share is below half, so one term can exceed it by chance. The p99 after stabilization was 1,269.

## Views to finalize

No block took more than five views in any run above. Five is usual under attack, because only the fifth view is guarded. Without the guard,
five hostile leaders in a row break the promise:

    morrow sim sweep --scenario split-vote --validators 31 --views 2000 --rate 0 --seeds 24 --weaken no-guard

`cargo test -p morrow-sim --test guard_rules` removes each rule of a guarded view in turn, on links
of 0.9Δ, and shows that a view then fails.
