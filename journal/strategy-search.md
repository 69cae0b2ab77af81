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

## Against the skip list and the short interval

Over 20 minutes the older leader attacks no longer raise the p99. Their members get listed, or a late block turns on the short
interval, which lowers latency: `censor-stale` ends at 1,037 ms, below the 1,258 ms of `withhold-votes`. The search lacked a behavior
that triggers neither defence, so `censor-last-flush` was written. The first generation now runs every behavior that can be combined,
and the second runs each one beside the best.

`morrow sim search --seed 1 --rate 10 --views 600 --seeds 1 --generations 4 --population 16` then found `last-flush.toml`. The table
has the p99 in ms with `--duration 1200 --rate 10`, on seeds that the search did not use.

| Attack | 16 validators, seeds 101 to 103 | 31 validators, seed 101 |
|---|---|---|
| `last-flush.toml` | 1,470, 1,478, 1,475 | 1,502 |
| `censor-last-flush`, the best named behavior | 1,427, 1,444, 1,421 | 1,436 |
| `withhold-leader`, the best older one | 1,409, 1,338, 1,345 | 1,338 |
| `withhold-votes` | 1,258, 1,249, 1,260 | |
| The 36 others but `saturate-lanes`, seed 101 | 1,037 to 1,336 | |

These are single runs at 150 validators and 20 transfers/s, at 74b84fb.

| Attack | Seconds | p99 | First two minutes | Later | Maximum |
|---|---|---|---|---|---|
| The strategy of `last-flush.toml` | 1,200 | 1,496 | 1,518 | 1,493 | 1,654 |
| The strategy of `framed-stalls.toml` | 300 | 1,521 | 1,802 | 934 | 2,230 |
| `withhold-votes` | 400 | 1,338 | 1,332 | 1,338 | 1,448 |
| `censor-intermittent` | 400 | 1,211 | 1,324 | 863 | 2,237 |

At that size the first strategy had the short interval on for 31% of the time. Margins of 65 and 85 did not change that much (p99 1,506 and 1,496 over 400 s).

With the agreed skip list, a search at 16 validators ended on silent leaders, with stalls of 3 s. At 150 validators the same strategy had a p99.9 of 1,902 ms over 300 s.
The likely reason is that a small network often elects a failed leader again before its listing applies. A search at 46 validators also ended on `split-vote-silent`.
Neither search includes the floods, which are slow to simulate, and on real machines their pairs with leader attacks were the worst.

What else was tried:

- `frame-leaders` beside silent leaders got honest committee members listed, and the p99 reached 3,866 ms at 16 validators. A nullification
  overtook the finalization that should have excused them. 15a4a7f fixes it, and `framed-stalls.toml` is the regression test.
  It came from a list of pairs of behaviors, not from the evolution. 160 further pairs at 10 validators broke no promise.
- `excused-nullify` gains nothing. Its blocks become late, and some of its leaders are listed after all.
- `flood-statements` has no simulated effect, but the simulator charges no CPU time for a message.
- `withhold-partial` took over 20 s instead of 3 s to simulate. The members acknowledged no probe, so nobody served them a batch, and their requests piled up.
