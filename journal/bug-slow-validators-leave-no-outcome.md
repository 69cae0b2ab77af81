# Slow validators held transfers without an outcome

Found by a model that tested networks of 31 to 150 validators, on 0.3.0. **This bug is narrowed.**
With 31 validators on two cores at 1.5 times the data budget, half of the transfers had no outcome 12 s after the load.

## Cause

The base windows of the lanes never shrank, and together held over 20 s of work for such machines. Uneven blocks also [switched shedding off](bug-overload-test-fails-under-load.md).

## Fix

Each owner now has a [congestion window](../docs/lanes.md#congestion). The table is from `slow-validators.toml`, whose links carry a 64th of the budget, with 11,755 transfers and seed 1.

| Cumulative change | Without an outcome | Slowest receipt | What it showed |
|---|---|---|---|
| 0.3.0 | 6,421 | Over 90 s | |
| Narrow when an own batch is late | 0 | 38 s | Clients moved on, and filled each untouched window. |
| A smaller initial window, and refusal of old submissions | 0 | 36 s | Batches were on time at their fastest receivers, while over f validators lagged. |
| Narrow when the next block is late | 0 | 56 s | Lagging validators waited only briefly for each block, and kept sending. |
| Count the blocks behind it, fetch less on a full link, and let clients leave silent validators | 0 | 16 to 26 s | The first version to pass `lane-starved`. |
| **[Require a sign of a queue](bug-slow-disk-collapses-lane-windows.md)** | 0 | 24 s | Chosen. The p99 is 14 s. |

Slower growth, a threshold of half the time and windows of 64 KB gave 14 to 23 s, so none was kept. A fixed smaller window refused a burst of 6 MB on a healthy network, so a quick batch may raise it.

## What remains

The slowest receipts miss the target of 10 s. Their transfers probably wait at the slowest validators, which the quorum leaves up to 40 s behind, or in clients that have not begun to shed.

**Slow processors still leave transfers without an outcome.** In `slow-processors.toml`, 67,024 of 254,749 have none 12 s after the load, against 166,698 under 0.3.0. With processors that are three times slower again, both versions acknowledge under 3%.
The case on real processes fails with and without the fix. Those runs compare nothing, because the machine was so busy that the load generator was up to 60 s late.

## Cost

From five validators on, or below a budget of 1.4 MB/s for each, a burst needs one more round trip to open its window. At 150 validators and the default budget the initial window is unchanged.
The simulated reference load got no `busy`, and its p99 was 1,346 ms before and after.

## Tests

`slow-validators.toml` in `morrow-sim` requires an outcome for every transfer. `known_issue_overload_of_slow_links_delays_some_receipts` and
`known_issue_slow_processors_hold_transfers_without_an_outcome` are expected to fail.

On 9fa4e00 and an idle machine, the finder's script left 75,599 of 546,000 transfers without an outcome, in one run.
