# Why the p99.9 misses its target

## Observation

At 150 validators, seed 1 and 300 simulated seconds, `censor-empty` had a p99.9 of 3.7 s, although no gap between blocks exceeded 1 s.
`withhold-finalization` had 2.4 s. I suspected that an empty block had served a whole one-second tick, or the rule that votes for a second censoring cut.

## Cause

Neither. The beacon of seed 1 elects nine hostile leaders in a row, in views 483 to 491, whatever the attack is. The chance of such a run
in 1,200 views is about 3%. Under `censor-empty`, at one validator:

| Views | What happened | Time, s |
|---|---|---|
| 483, 484 | Empty blocks, which the inclusion rule permits | 121.5 to 122.0 |
| 485, 487, 489, 491 | Refused, so each ran into the view timeout | About 0.49 each |
| 486, 488, 490 | Finalized empty and accused, and the next block waited for its tick | About 0.26 each |
| 492 | An honest leader ordered everything | Durable at 125.0 |

So the tail is geometric. A transfer that meets k unlisted hostile leaders takes about 0.7 s + k × 0.37 s. The target of 2.0 s is passed at k = 4,
and four in a row start at 1.1% of the views while the skip list is empty. An attacker that keeps its turns can hold that rate.

## What makes a run cheap for the attacker

My first calculation said that no scheduling rule could help, because a silent leader takes the full timeout anyway. That overlooked the attacker's budget.
A stall costs one of 49 identities, and the coalition learns the next leader only when a view ends. If it stalls every turn, two thirds of the identities are spent
on single stalls, which stay under 1.6 s. By calculation that attack meets the p99 target. The expensive attacks begin with turns that cost nothing: blocks that omit
batches younger than the inclusion age. They stall only when a third hostile leader follows, so every identity lands in the tail.

The free part should end when the omitted batch reaches the inclusion age, plus one round of votes. It lasted up to 0.3 s longer. The second empty block served its tick,
so the third leader's timeout started only after the next tick, the wait for batches and a round of `Ready`.

The *cutoff* removes that: a block serves no tick after the confirmation of a batch that it omits. It needs no constant of its own.
I also built a second rule (841ff48), by which `Ready` for the next view leaves with a notarize vote if a block will still be due. It gained nothing, so it is gone.
The likely reason is that a leader who sends its proposal to a minimal quorum also limits those early announcements to 52.

The table has one run of 900 s each, at n = 31 and seed 1. The term (418 views) and the cost of a packet (170 µs) were scaled, so that identities and rounds are as scarce as at n = 150.

| Attack, p99 and p99.9 | Before | The cutoff | Both rules |
|---|---|---|---|
| `censor-empty` | 1,342 and 1,770 | 1,075 and 1,643 | 1,143 and 1,650 |
| Two stale cuts, then silence | 1,298 and 1,811 | 1,128 and 1,570 | 1,153 and 1,597 |
| `deadline-cut` | 1,298 and 1,550 | 1,283 and 1,466 | 1,284 and 1,445 |
| `censor-stall` | 1,178 and 1,714 | | 1,078 and 1,614 |
| `deadline-cut`, then silence | 1,240 and 1,787 | | 1,214 and 1,741 |
| A late stale cut, then silence | 1,102 and 1,550 | | 1,092 and 1,667 |

## Options that were not built

A failed view takes four message delays: the leader's lag, its proposal, the votes, and the nullify votes. Where a round of votes takes most of Δ, as on the test machines,
only a rule that removes one of the four helps against an attacker that adapts.

| Option | Verdict, by calculation |
|---|---|
| Nullify at once after refusing a cut, or after 2Δ without a proposal | It would improve the figures of the named attacks. But a leader that sends a valid proposal to all honest voters but one takes 3Δ again. |
| Time out 2Δ after the proposal's arrival | The leader sends it Δ later. Honest leaders would lose their slack. |
| Refuse every censoring cut | Each then costs 0.37 s. It also brings back the long stall after a disagreement. |
| A shorter view timeout | 3Δ is the least that an honest leader always meets. A smaller Δ scales the whole tail, and is the operators' choice. |
| Accuse a leader for omitting a batch younger than the inclusion age | A hostile lane can make one honest voter confirm 2.4Δ before the leader, and one honest accusation is enough for the coalition to list it. |
| A third round of statements, for an inclusion age of 2Δ | The round takes as long as it saves. |
| After a failed view, prefer the last successful proposer | An attacker that saves its identities is successful too, and could then plan its runs. |
| Guard a view by the age of the oldest unordered batch | A hostile rank costs 0.55 s, which is more than an ordinary view. |
| Start views on a fixed clock, so that their timeouts overlap | The leaders would have to be known in advance, which the beacon forbids. |
| Let a committee propose at once, and choose among its proposals with a later seed | Each stall would cost about 18 identities, so the series would end. But that step takes 0.5 s even when it succeeds, which is more than the stall that it replaces. It lowers the maximum and raises the p99. |

## Consequence for measurements

All attacks at one seed share one sequence of leaders. A table at one seed therefore compares attacks fairly, but its p99.9 column is one sample of
the longest run, and not one sample per row.
