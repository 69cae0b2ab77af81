# Timeouts from measured round trips

Cells are p99s in ms from the simulator unless stated. "Slow" means one honest validator that every quorum needs.

## Problem

Timeouts grew only with a view's age, and each finalization reset them. With 2 of 7 processes down, one disk with 200 ms syncs gave a p99 of 13 s.
A fixed Δ of 500 ms gave 4.9 s, but makes every hostile turn five times as long.

## What to measure

Commit 3a654c6f has all three designs, behind `timing.delay_source`. The first four rows are medians of three seeds with 16 validators, when a vote still took two syncs.
The last is the mean of six seeds with 61 healthy validators.

| | No measurement | Forwarded certificates, and query times | Own vote to its certificate | **Query times plus processing delays** |
|---|---|---|---|---|
| Slow disk of 300 ms, `withhold-votes` | 49,817 | 8,524 | 5,545 | 5,449 |
| The same, `censor-stall` | 49,740 | 21,183 | 7,711 | 7,027 |
| All links 400 ms longer | 17,599 | 4,159 | 4,083 | 4,159 |
| Slow disk of 300 ms, `deflate-delays` | 47,513 | 46,796 | 9,849 | 46,540, and 14,617 with the backoff |
| `hide-blocks` with `inflate-delays` | 1,476 | Not run | **4,198** | 1,502 with the backoff |

Votes are hard to deflate, but a hostile leader inflates them by releasing its certificates at the timeout. Round trips are the opposite.
So the estimate uses round trips, and a backoff after failed turns covers deflation. A probe that waits for a sync of its own was not built: it would add work to the slow disk,
and a false claim is no stronger than a late answer.

## Tuning

| `inflate-delays`, 61 validators, six seeds | p99 | Failures of honest turns, as the checker counts them |
|---|---|---|
| Fixed timeouts | 1,474 | 41 |
| Latest answer, 75% of the excess over 2Δ, doubling backoff | 1,582 | 27 |
| 50% of the excess | 1,568 | 38 |
| The longer of two answers (chosen) | 1,587 | 4 |
| A backoff that grows by half (chosen for its first step) | 1,481 | 27 |
| That, from the third failure | 1,538 | 27 |
| No wait for the check of a quorum that arrived in time | 1,722 | 79 |

The whole excess instead of 75% lowered the p99 with f down and a 300 ms disk from 4,361 to 3,599. Twice the excess gained nothing more, and raised `censor-stall` from 5,948 to 8,588.

## Each part alone

| 300 ms disk, 16 validators | Both | Only the estimate | Only the backoff |
|---|---|---|---|
| `withhold-votes` | 2,689 | 2,718 | 13,081 |
| `deflate-delays` | 5,302 | 54,937 | 12,447 |

A query after a late quorum of `Ready` lowered the p99 after a step of all links by 400 ms from 4,537 to 3,969 (eight seeds).

On healthy machines and eight new seeds, 61 validators had 1,605 under `inflate-delays` against 1,601 with fixed timeouts, and 1 honest failure instead of 43.
At 150, four seeds had 2,546, 1,939, **5,274** and 1,704, against 2,546, 2,130, 3,779 and 1,710, and 101 failures instead of 381. Half the excess gave 4,653 for the third seed, and a backoff from the sixth failure 5,139.

## Deletions

Each alone, with 16 validators. "Slow CPUs" are up to 20 times slower, under `inflate-delays`.

| Deleted | Slow disk | Slow links | Deflation | Slow CPUs (failures) |
|---|---|---|---|---|
| Nothing | 2,471 | 4,227 | 5,033 | 1,343 (1) |
| The backoff for the own slow checks | 2,471 | 4,227 | 5,033 | 1,187 (10) |
| Doubling by age and rank, with its reset | 2,471 | 4,227 | 5,033 | 1,343 (1) |
| The limit on a whole guarded view | 2,471 | 4,227 | 5,033 | 1,343 (1) |
| The timeout after a quorum of votes | 2,471 | 4,227 | 5,033 | 1,343 (1) |

The wait for the own check was expected to go too. It stays, because of the last row under Tuning.

## What failed

- **Suspending the backoff when a peer returns.** `deflate-flapping` then had a p99 of 46,028. A budget for each peer would not help, because one validator's short timeout fails a view, and attackers can rotate that victim.
- **Doubling up to the slowest peer's round trip.** One false claim during an outage reached the limit. Doubling then ended at 4Δ.
- **A sixteenth per failed turn beyond that.** Deflation with a 1 s disk had a p50 of 26 s. Growth with the stall's duration gives 10 s, but raised the worst recovery from a scripted 60 s partition from 10 s to 16 s.
  [The later backoff](backoff.md) tells these two attacks apart.
- **Scaling the wait before rank 0.** It is the one wait that is unsafe when longer, and a second model broke the five-view promise with it.
- **Lanes took a slow link for a queue,** so probes now discount the control round trip. That did not end the refusals with links 1 s longer: real processes still shed 56% of 2,000 transfers/s, against 66% before.
  The simulator sheds none, so TCP's windows are a guess at the cause.

Three `chaos` seeds of 0.4.0 that listed honest proposers were no fault of the timeouts: [a corrected clock refused to vote](bugs/corrected-clock-refuses-votes.md).
