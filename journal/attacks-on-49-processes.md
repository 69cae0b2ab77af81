# Every attack on 49 processes

The halt of 0.5.0 came from a behavior that had run only in the simulator and on separate machines. So each of the 71 behaviors of `morrow attack` ran for a minute on 49 processes, 16 of them hostile, at 200 transfers a second. The machine was overloaded by other work, so no time here is the product's.

| Behaviors | Build | Check | Result |
|---|---|---|---|
| 37 | 8b15f960 | The fault harness, with all 33 honest logs | No violation |
| 26 | 2c821936 | The same | No violation |
| 8 that fill their lanes, with a budget of 1 MB/s | 8b15f960 | `bench check`, with one log | The history agrees. |

Every run acknowledged all 12,000 transfers. The longest gap between blocks was 4.9 s, under `release-backlog`, and the largest validator had 135 MiB, under `scarce-all-lanes`. `withhold-batches` and `split-batches` also had the small budget.

**Failures.**

- On 8b15f960, `split-vote-silent`, `stale-candidate` and `withhold-finalization` each had one gap of 5.5 to 7.3 s, against the limit of 5 s, within five views. They are among the 26, whose cores had less other work. Load is the likely cause, but the build differs too.
- With the default budget, `saturate-pulsed` filled the disk. With the small one, the harness did not read 33 logs in five minutes, which is why those eight use `bench check`.

**Memory** rose by over 8% in the second half of two runs, `flood` and `scarce-all-lanes`. In longer runs on 9ab711d6, the largest honest validator's private memory was, in MiB every 35 s:

| Behavior | Memory |
|---|---|
| `flood` | 51, 64, 65, 65, 66, 68 |
| `scarce-all-lanes` | 61, 80, 74, 77, 80, 79 |
| `fork-reports` with `split-batches` | 52, 59, 60, 61, 59, 60 |

All three networks then exited with code 1 at the same moment, so their histories are unchecked. They shared one volume of 14 GB, which had probably filled. Their logs were not kept.
