# Real processes on a slow link still stay behind

**This is open.** A model that tested the [first rules for a paused validator](paused-slow-link-stays-behind.md) found no gain on four real processes. One had 8 Mbit/s and a round trip of 20 ms, under 5 Mbit/s of load, on a busy machine.

| Case | Before those rules | With them |
|---|---|---|
| Seconds to catch up after a pause of 5 s, in six runs | 24 to 36 | 25 to 42 |
| The same on 16 Mbit/s, in three runs | 3 to 6 | 3 to 4 |
| Runs that fell behind without any fault | 5 of 13 | 11 of 14 |

The last row did not rule out that the rules made that case worse. So release builds with and without them, including the later wait for queued live data, ran the same case side by side. They differed only in the downloads and the length of the pause. The machine was overloaded throughout, and each run ended after 45 s.

| Case | Without the rules | With them | With three downloads at first |
|---|---|---|---|
| Median seconds to catch up after the pause | 28.5, of 44 runs | 28.5, of 44 | 30, of 14 |
| Of those runs, within 20 s | 2 | 11 | 1 |
| Of those runs, still behind after 45 s | 5 | 8 | 1 |
| Runs that fell behind for over 20 s without any fault | 11 of 12 | 9 of 12 | Not run |

Seven validators with separate slow paths to one of them gave these seconds, in five runs each:

| Case | Without the rules | With them |
|---|---|---|
| Down for 20 s under load, on paths of 300 to 600 KB/s | 26, 27, 28, 50, 51 | 30, 34, 41, 48, 51 |
| Wiped, on paths of 1 MB/s | 11, 13, 15, 20, 22 | 11, 13, 16, 16, 18 |

Before the wait for queued live data, such catch-ups were usually 0 to 4 s slower, and one took 45 s instead of 32 s.

The rules were kept. On a shared link they leave the median as it was, and widen the spread in both directions. On slow paths they probably cost time, although the ranges overlap. Three downloads gained nothing.
Most runs without a fault were behind within 13 s, so many of the others were probably behind before their pause.

**Cause, not proven.** In the two runs that never fell behind, fetches added about 40% to the live batches, which nearly filled the link. In some of the slowest catch-ups with the rules, downloads used only two thirds of it.

**Tests.** `known_issue_paused_validator_on_a_slow_link_never_falls_further_behind` and `known_issue_link_below_the_live_traffic_falls_behind_again`.
