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

## Options, none of them built

| Option | Verdict, by calculation |
|---|---|
| A block that breaks the inclusion rule serves no tick | It saves about 0.25 s for each pair of these leaders. But a leader that just stays silent takes the full timeout anyway, so the worst attack would cost the same. |
| Refuse every censoring cut | Each then costs 0.37 s, which is the same as the pair's mean. It also brings back the long stall after a disagreement. |
| A shorter view timeout | 3Δ is the least that an honest leader always meets. A smaller Δ scales the whole tail, and is the operators' choice. |
| Guard a view by the age of the oldest unordered batch | A hostile rank costs 0.55 s, which is more than an ordinary view. |
| Several proposers at once in each view | The only option that changes the ratio of the series, from 1/3 to 1/9 with two. It needs another round of votes to choose among them. |

## Consequence for measurements

All attacks at one seed share one sequence of leaders. A table at one seed therefore compares attacks fairly, but its p99.9 column is one sample of
the longest run, and not one sample per row.
