# Hostile leaders stall for long beside a very slow disk

**This is open.** The model that wrote [the backoff](../backoff.md) measured it. One needed validator takes 1 s for each sync, which is ten times Δ, and f others withhold their votes and fail their turns.

**Cause.** Every view then takes two such syncs, and a timeout must allow for them, so each hostile turn costs seconds. Hiding the slow validator adds the time in which the backoff grows.

**Attempt.** A lower threshold lets the backoff grow sooner. These are the simulated p99s in seconds of seeds 1 to 4, with 16 validators.

| Hostile validators | Threshold | p99 |
|---|---|---|
| `withhold-votes` | 20D | 7, 12, 9, 9 |
| `split-vote-silent` | 20D | 22, 15, 21, 25 |
| `deflate-delays` | 20D | 20, 28, 19, 29 |
| `deflate-delays` | 8D | 15, 13, 13, 29 |
| `deflate-delays` | 4D | 15, 13, 15, 27 |

It shortens three seeds and not the worst one, and silent leaders that hide nothing cost as much. Two hostile leaders in a row would also lengthen the timeouts of a healthy network, so it was not kept.
A Δ that covers the disk does not shorten those turns. The smallest quorum does not need that validator.

**Test.** `known_issue_hostile_leaders_add_no_long_stall_beside_a_very_slow_disk`.
