# The first minute of an attack

Times are in ms, from the simulator with its machine model. No figure here is from real machines.

## Where the time goes

150 validators, 20,000 transfers/s, seed 1, and an attack from view 5 with ordinary links. One run of 60 s each, before the prefetch. Cells are p50 and p99.

| Attack | Wait for the flush | Available | Proposable | Finalized | Sequenced | Durable | Receipt |
|---|---|---|---|---|---|---|---|
| `split-vote-silent` | 130, 262 | 168, 215 | 99, 220 | 380, 1,367 | 6, 22 | 122, 217 | 923, 1,954 |
| `hide-blocks+flood-kinds` | 130, 262 | 168, 215 | 99, 195 | 408, 1,352 | 6, 99 | 121, 263 | 959, 1,930 |
| `censor-stall` | 130, 262 | 168, 212 | 99, 174 | 338, 1,155 | 5, 20 | 118, 264 | 882, 1,746 |

Half of the p99 is a pipeline of five rounds that each wait for the slowest of 101 machines. The other half is consecutive hostile turns. No small rule shortens either half much.

## Each change alone

The commit "Try faster turns behind timing.x" has them all. A full-size run takes ten minutes, so these have 16 validators at 100 transfers/s, with a term of 64 views and slower machines.
Set A is 230 µs per packet and 18% preemption, with 6 to 10 seeds. Set B is 400 µs and 10%, with 16 to 20 seeds. Cells are mean p99s. In set A, a difference under about 100 is noise.

| Change | Attack, set | Before | After | Verdict |
|---|---|---|---|---|
| Fetch a proposal and its batches at f + 1 votes | `hide-blocks`, B | 1,550 | 1,489 | **Kept** |
| | The same, A | 1,628 | 1,660 | Noise, but the sequencing stage fell from 72 to 19. Without hidden data it is 18. |
| | `deadline-cut`, A | 1,568 | 1,654 | Two of ten seeds had a longer stall, which I did not trace. |
| Announce `Ready` for the next view once the current one cannot serve a due tick | `hide-blocks`, B | 1,550 | 1,531 | Too little. I expected 100 for each slow turn. |
| Announce it after a skipped view too | `censor-stall`, B | 1,958 | 1,962 | Nothing. Set A had suggested 119. |
| Time out after 2Δ without a proposal | `split-vote-silent`, A | 1,945 | 1,812 | A leader that proposes to half of the voters avoids it, and honest ones lose slack. |
| A second flush in the short interval | The same | 1,945 | 1,980 | Worse |
| A short interval of 2Δ | The same | 1,945 | 1,909 | Noise, for a quarter more views |
| No short-interval mode with 200 ms blocks | No faults, A | 646 | 627 | Its earlier flush is what withheld reports need: |
| | `withhold-votes`, A | 972 | 1,013 | so it stays. |

With the prefetch, the full-size run of `hide-blocks+flood-kinds` had a p99 of 1,909 instead of 1,930, and a sequencing stage of 22 instead of 99.
Reports then still carried digests. With tags, an ancestor that nobody has echoed cannot be guessed, and takes a round trip after the finalization.
One run of 15 s with tags, at 48 validators, had a sequencing stage of 13 at p99 and 83 at most.

At full size under `withhold-votes` (one run of 5 s each), the p99 was 976. Flushing 2.5Δ before the tick gave 1,030, and a leader's wait of 1.1Δ or 0.1Δ gave 999 and 1,209.

| Not built | Reason |
|---|---|
| Optimistic proposals | The next leader is known only from a quorum of seed shares. While f validators withhold theirs, that quorum is the certificate. |
| Skip leaders that withhold their votes | They would vote just after each quorum instead. |
| Vote for a fetched proposal | A leader that one honest validator takes for inactive still keeps the notarization to itself. |
| A guard that drops a stale candidate | It needs a proof that the rank was not confirmed. |
| Proposing before the seed picks the leader | [Its best case](proposals-before-election.md) does not win overall. |
| The stored vote leaves with the finalize vote | It would save one round, about 110, for every transfer, and is the largest gain that I see. But a durability certificate could then exist while no honest disk has a finalization, on which the recovery of a generation relies. |
| Start the timeout at 2f + 1 `Ready` | It saves perhaps 30 in the first turn of a series, and takes that slack from the slowest honest voter. |
| Accept tips without echoes | Hostile reports to the leader alone would fail honest views. |
| An adaptive flush lead | On 150 machines, 90% of the batches were proposable within 228 and 255 under two attacks, and the leader waits 260. |

## Searching

`sim search --objective first-minute` ran on set A with 18 behaviors, one seed and one generation. It chose `withhold-votes+flood-snapshots+repeat-shards`, whose median p99 on eight new seeds was 2,584.
`stale-candidate` and its pairs came next, and `stale-candidate+flood-snapshots` had 2,058 in one full-size run. The search was not run on the rules of release 0.4.0.

A first search also scaled the cost of a byte by 150 / 16, and chose `release-backlog` with 3,894. That was an artifact: windows do not shrink with the network, and 150 validators had 1,318 at light load.
So check a small network's winner at full size.

### At 150 validators

A minute at full load takes 19 minutes to simulate, so these runs are short. They rank attacks, and their p99 is nearly the maximum.

The search had eight behaviors, 200 transfers/s and attacks of 6 s. I stopped it after its generation of pairs, before the confirmation. Separately, twelve pairs ran for 8 s at 20,000/s, on one seed.

| Attack | The search, median of two seeds | Full load |
|---|---|---|
| `inflate-delays+repeat-shards` | 4,449 | 4,352 |
| `split-vote-silent+hide-ancestors` | | 3,696 |
| `stale-candidate+repeat-shards` | 3,026 | 3,430 |
| `withhold-finalization+repeat-shards` | 3,102 | 3,293 |
| `hide-blocks+flood-kinds` | | 2,619 |

I did not trace the winner. Probably the shards push the slowest honest round trip past 2Δ, and the false claims make the estimate follow it, so that each silent turn lasts longer.

## Further attempts that did not pay

| Change | Measurement | Before | After |
|---|---|---|---|
| The commit "Close skipped ranks together with the rank before them" | `split-vote-silent`, 31 validators, mean p99 of 12 seeds | 1,887 | 1,878 |
| | `deflate-delays` beside a sync of 3Δ, 16 validators, 12 seeds | 5,392 | 5,361 |
| With it, a backoff from 12 units instead of 20 | The same | 5,361 | 5,286 |
| From 4 units, which would lengthen hostile turns on a healthy network | The same | 5,361 | 4,993 |
| The client copies a transfer to its own validator after 1.5 s | `hide-blocks` and a bank beyond its lane, 13 validators, mean p99 and maximum of 10 seeds | 2,605, 3,673 | 2,797, 3,650 |
| After 0.6 s | The same | | 2,912, 3,707 |

Deflation is not what makes the slow disk costly: `inflate-delays` has 5,713 and `withhold-votes` 2,732. Each silent turn costs a timeout that allows for that disk, and then its sync.
At 18 validators, the smallest quorum lowered 5,009 to 1,255, because it does not need the slow one.

The client's copies probably fail because a bank uses other validators only when its own lane is full.
