# The speed of the simulator

## Problem

Every attack should run for 20 simulated minutes at 150 validators, and a release needs 140,000 seeds. The targets are 10 views per CPU second at a light load, and 2 s per simulated second at 20,000 transfers/s.

## Profiles

Under `censor-stall`, a simulated second delivers 515,000 messages, of which a third are reports. No function took 7% of the time. The top ones were single loads that missed the cache:
150 validators take turns, and each message touches several tables with an entry for its sender. At 20,000/s, counting statements takes about a fifth. A sweep's profile is flatter still.

| Change | Share of the profile before | After |
|---|---|---|
| Peers' receive times in one array of integers | 6.4% | 3.5% |
| Token buckets of 8 bytes, apart from the rest of a peer's budget | 6.0% | 3.2% |
| The tally lists the rounds with a running job, and no longer scans all after each input | 1.8%, and its iterators | Not among the top entries |
| Accusations are also stored by sender | 2.2% | 0.6% |

The later profiles are of other scenarios, so these shares are only a guide. Without LTO, `censor-empty` took 10.6 s before, 10.2 s with the last three changes, and 8.9 s with all four and some unrelated ones. That is one run each.

## The build

I first measured profile-guided optimization as a factor of two, against a build without LTO. Most of that was LTO, which the release already has.
The table has user CPU seconds on an overloaded machine, where equal runs differed by up to 45%. The last column also has the changes above, or the last three in the first three rows.

| Run | 0.2.0 | 809d822 | Profile-guided |
|---|---|---|---|
| `censor-empty`, 150 validators, 10 s | | 6.6, 7.3, 7.9 | 4.7, 6.3, 6.8 |
| 65 seeds of a sweep, 7 validators | | 4.4, 3.8, 5.9 | 3.5, 3.6, 4.4 |
| `honest`, 150 validators, 20 views | | 6.1, 6.2, 6.6 | 4.9, 5.1, 3.7 |
| `honest`, 4 validators, 3,000 views * | 1.7, 1.7, 1.0 | 1.9, 1.8, 1.9 | 1.4, 1.5, 1.3 |
| `honest`, 150 validators, 40 views * | 6.5, 6.5, 8.8 | 8.7, 12.6, 9.5 | 9.6, 8.2, 11.6 |
| The same at 20,000/s, 12 views * | 31.1, 22.5, 30.8 | 38.3, 27.4, 36.9 | 37.5, 38.5, 35.9 |

In the first three rows the binaries ran side by side, and the gain is 14 to 20% by medians. Rows marked * ran in turn, at commit efe2426 with the profile of an earlier commit. The two large ones show no gain.

Both targets are missed, and 0.2.0 is still faster at 150 validators. A factor of two would need fewer messages, or several threads for one run. Threads would not help a sweep, which already uses every core.

## Results

The table has the profile-guided build at commit efe2426, with the model curve, on one core of an AMD EPYC. Each command ran three times. The machine's other cores were overloaded, which
matters because large runs wait mostly for memory. A view is one simulated second.

| Command, after `morrow sim run --scenario honest` | Views per CPU second | Peak memory |
|---|---|---|
| `--validators 4 --views 3000` | 2,140, 1,920, 2,210 | 50 MiB |
| `--validators 150 --views 40` | 4.0, 4.7, 3.3 | 226 MiB |
| `--validators 150 --views 12 --rate 20000` | 0.30, 0.29, 0.31 | 557 MiB |

The targets for the last two rows are 10 and 0.5, and both are missed.
An attack that shortens the block interval makes four views a second, and takes 0.5 to 0.7 s of CPU time for each simulated second at 150 validators and a light load.
At 20,000 transfers a second, the duplicate window and the checkers grow for 15 minutes; a run held 1.1 GiB after 13.
