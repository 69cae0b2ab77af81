# Searching for the worst attack

## Problem

Each defence against hostile leaders was tuned against hand-written attackers, and a later attacker was worse.
`withhold-finalization`, for example, tripled the p99 of `split-vote-silent` on one seed at 150 validators.

## What is searched

| Option | Result |
|---|---|
| A delay for every hostile message | Not built. It would fit one seed's leaders, and real processes could not follow it. |
| The parameters of one behavior | Not built. It cannot combine lane and leader attacks. |
| Phases of behaviors, with shared parameters | Chosen. The named behaviors are strategies too, and the change left the pinned traces as they were. |

## Selection

The p99 of a run of 200 views rests on one or two stalls, which the election decides. Each row is
`morrow sim search --seed 1 --rate 10`, at 16 validators against the leader rules of 6cbc05c. The last column is
`withhold-finalization`, the best named behavior of those compared, on the same confirmation seeds.

| Selection | CPU time | Confirmed p99 | Named behavior |
|---|---|---|---|
| The best quarter on 3 seeds (b56d221) | 8 min | 2,502 ms | 2,525 ms |
| Also 3 more seeds for the better half, and at most 2 survivors per set of leader behaviors (ae3552f) | 16 min | 2,373 ms | 3,022 ms |

Both ended on `censor-intermittent`, which is the worst on a typical seed. The guess that lost diversity was the
cause was wrong. `withhold-finalization` has rare long stalls, so it lost every generation whose seeds had
none. The search therefore keeps the first generation's survivors and every later winner as parents, and
enters them in the final selection, which has eight times the seeds.
