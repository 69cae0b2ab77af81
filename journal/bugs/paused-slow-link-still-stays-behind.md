# Real processes on a slow link still stay behind

**This is open.** A model that tested the [first rules for a paused validator](paused-slow-link-stays-behind.md) found no gain on four real processes. One had 8 Mbit/s and a round trip of 20 ms, under 5 Mbit/s of load, on a busy machine.

| Case | Before those rules | With them |
|---|---|---|
| Seconds to catch up after a pause of 5 s, in six runs | 24 to 36 | 25 to 42 |
| The same on 16 Mbit/s, in three runs | 3 to 6 | 3 to 4 |
| Runs that fell behind without any fault | 5 of 13 | 11 of 14 |

The last row has a wide spread, but does not rule out that the rules made that case worse.
The later wait for queued live data was measured only behind a proxy, where a first catch-up took 15 to 29 s.

**Cause, not proven.** Fetches duplicate up to half of the live batches, and downloads then carry up to 1.4 times the load.

**Tests.** `known_issue_paused_validator_on_a_slow_link_never_falls_further_behind` and `known_issue_link_below_the_live_traffic_falls_behind_again`.
