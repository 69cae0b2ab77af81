# Simulated machines as uneven as real ones

## Problem

While 49 of 150 validators withhold their votes, each round waits for the slowest of the other 101. On real machines, release 0.4.0 took 100 to 150 ms for such a round, and
put up to ten honest leaders on the skip list. The simulator took 69 to 110 ms. Timeouts tuned in it would have been tuned for the wrong network.

Across the real validators, sync times and the wait for a worker correlated at 0.97, on mostly idle cores. So whole machines pause, most likely because their hosts preempt them.
Those runs recorded no steal time, but the later one below did. The slowest machine was another one in every run.

## The model

| Part | Choice | Options not taken |
|---|---|---|
| Preemption | Each thread loses 3 ms slots with its machine's share s, and 39 ms with s² / 2. Inputs wait while the consensus thread is preempted. | Delaying only the outputs, as a prototype did, is cheaper. But the slow validator's own timers and measurements would then be exact. |
| The shares | Log-normal around 8%, with a factor of 2 for one standard deviation. The measured shares had medians of 8 to 11% and factors of 1.8 to 2.2. | The prototype listed each run's measured shares, so it could describe a past run and predict none. |
| Change over time | Half of the variance is drawn anew every 30 s. A machine's logarithmic shares in two runs correlated at 0.25 to 0.64. The period is a guess within the runs' lengths. | |
| Bulk writes | The node's own `WritePacer` | A second copy of its rule |
| Syncs | A vote waits for as many syncs as the vote log has made on the simulated disk. | A setting for their number. Release 0.4.0 added a second sync and no simulation noticed, and a setting would have stayed at 1 too. |

## Keeping the checks strict

Preemption makes some messages take longer than Δ, and P4 promises nothing for those moments.

| Option | Verdict |
|---|---|
| Limit preemptions so that Δ holds | The real rounds have a median above Δ, so this cannot fit them. |
| Excuse a view if a measured delay exceeded Δ | A bug or an attack that slows validators would excuse itself. |
| **Excuse it if the schedule of preemptions alone stretches one step beyond Δ** | Chosen. Nothing that validators do changes that schedule. |

My first version had two holes, which existing tests found. It excused every view on links that alone exceed Δ. And it hid `honest-leader-failed` under `local-skip-list`.
A machine whose links alone are too slow now has no excuse, and sweeps and tests repeat without preemption every run in which the excuse was used. `five-views` has no such excuse.

Two tests turned out to pass by chance. Slow links raised the median receipt by 20 ms in only one of four seeds of release 0.4.0, so that test now compares the dispersal and the p99.
A wrong first seed of an epoch can elect the right leader, so that test tries eight seeds.

## A question for separate machines

All runs of release 0.4.0 used one set of 150 machines on one day. Does the model also predict other machines and another size? One machine cannot answer that, because the
hosts' preemptions are what is modelled. The smallest useful network has 31 validators, of which 21 must answer in every round.

These are the predictions for `benchmark/plans/machine-model.toml` with release 0.4.0, written before any such run. Each is the median of six seeds in ms, with their range.

| Condition | Notarize | Finalize | Stored | p50 |
|---|---|---|---|---|
| No faults | 24 (22 to 43) | 35 (30 to 37) | 36 (30 to 40) | 763 (755 to 826) |
| withhold-votes | 67 (55 to 104) | 70 (57 to 95) | 64 (58 to 84) | 586 (554 to 746) |
| censor-deadline+repeat-shards | 71 (47 to 106) | 70 (65 to 91) | 64 (60 to 89) | 690 (638 to 889) |
| split-vote-silent+flood-snapshots | 72 (61 to 110) | 68 (64 to 74) | 66 (59 to 83) | 770 (638 to 919) |

The machines then gave these medians, in two runs each. The percentage is the prediction's error against their mean. **Eleven of 16 predictions were within 15%**, and the other five were too slow.
The machines' steal time was 6.7% at the median, and 0.9 to 20.6% overall, which confirms the cause.

| Condition | Notarize | Finalize | Stored | p50 |
|---|---|---|---|---|
| No faults | 27, 29 (-14%) | 35, 29 (+9%) | 31, 30 (**+18%**) | 781, 760 (-1%) |
| withhold-votes | 71, 65 (-1%) | 63, 49 (**+25%**) | 57, 55 (+14%) | 566, 582 (+2%) |
| censor-deadline+repeat-shards | 67, 67 (+6%) | 66, 76 (-1%) | 54, 59 (+13%) | 629, 656 (+7%) |
| split-vote-silent+flood-snapshots | 43, 66 (**+32%**) | 73, 53 (+8%) | 47, 54 (**+31%**) | 591, 588 (**+31%**) |

## The errors at 150 validators

`scripts/check-machine-model` defines the runs. These are its errors with the rules of 0.4.0, for the notarize, finalize and stored round and the p50. Each is the median of 3 to 12 seeds of 7 to 20 s.
The slot lengths and packet costs come from a prototype that had seen runs 2 to 8, and I had seen those runs' shares, so only the 31 machines are a fully independent test.

| Run | `preemption_percent` 8, the default | 7, tried after the runs on 31 machines |
|---|---|---|
| 2, fitted | +0, +13, +5, -7% | |
| 3, fitted | +15, +27, +28, +13% | -3, +11, +26, +9% |
| 4, fitted | -1, +11, +13, +14% | -4, -2, +1, -1% |
| 5, held out | +1, +14, +9, +16% | -10, -1, -11, +5% |
| 6, held out | +21, +40, +39, +11% | +4, +19, +20, +2% |
| 7, held out | | -17, -12, -19, -15% |

**The target of 15% is missed.** The default is too slow, and 7 fits better. It is still 8 only because the simulator's tests have not run with 7. Runs 8 to 11 were not simulated.

I first judged the fit by one seed, which was within 17% everywhere. But a seed's slowest machine decides its rounds: run 4's finalize round was 8% too fast with one seed, 18% too slow with three, and 11% with twelve.
Two equal runs on real machines also differed by up to a half.
