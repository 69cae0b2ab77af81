# Downloads made a validator on a full link fall behind

A known issue from the simulator: in `saturated-lanes.toml`, one validator lagged by up to 21 s. It was thought to have a link below the live traffic.

## Cause

Its link carried the live traffic. Three rules added duplicates to it.

1. One block took 1.6 s to arrive, so the validator began to download it. Hedges made five copies, which delayed the next block's batches.
2. While any download ran, each new durable block was downloaded too. The live data then stayed late, so the downloads never ended, even after a catch-up.
3. A peer dropped a request for a chunk 3Δ after it had met an unacknowledged probe. On a full link the requester asked another peer only 6 to 13 s later.

## Fix

While late live data is arriving, a validator waits 40Δ instead of 15Δ for a block, and one that is caught up only finishes its running downloads. A peer holds such a request for 24Δ.

The largest lag in seconds:

| Rules | Seed 1 | 5 | 6 | 8 | 9 | 11 | 13 | 15 |
|---|---|---|---|---|---|---|---|---|
| Before | 21.2 | 9.7 | 7.8 | 12.7 | 6.0 | 6.8 | 9.6 | 8.3 |
| 1 and 3 | 1.6 | 7.0 | 6.0 | 2.2 | 5.4 | 6.3 | 7.1 | 8.6 |
| **All three** | 1.6 | 6.0 | 5.8 | 2.2 | 5.4 | 2.9 | 3.4 | 3.0 |
| 1 and 3, and the allowed lag follows the measured rate of blocks | 1.6 | 7.0 | 6.0 | 9.5 | 9.7 | 6.3 | 5.0 | 8.6 |
| That, with at least two downloads instead of six | | 7.2 | 4.2 | 7.4 | 3.9 | 3.4 | 3.2 | 4.8 |

A lagging validator is in the short interval by itself, and so allows a lag of eight one-second blocks. Correcting that was the first guess. It starts the downloads earlier, which is worse.
Fewer downloads shorten the lag on a shared link. They were not kept, because six are needed where each path is slow, and the simulator has no such paths.

## Cost

A hostile peer can send late data on purpose. A validator that cannot fetch a block's batches then starts its downloads 2.5 s later.

## Links below the live traffic

Seeds 5, 6 and 9 draw links that are really below the live traffic, so their validators follow by downloads. The [rules for a paused validator](paused-slow-link-stays-behind.md) lowered their lags from 6.0, 5.8 and 5.4 s to 3.9, 3.5 and 2.3 s.

**This is still open.** Five of seeds 1 to 60 lag by 5.4 to 7.4 s, and [real processes](paused-slow-link-still-stays-behind.md) by more. `known_issue_link_below_the_live_traffic_falls_behind_again` has the worst two seeds.

## Tests

`downloads_do_not_make_a_full_link_fall_behind` and `link_below_the_live_traffic_lags_by_under_five_seconds` in `morrow-sim`.
