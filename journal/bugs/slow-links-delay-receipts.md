# The start of an overload of slow links delayed receipts by over 10 s

Found by a model that compared the fault tests with their earlier versions: the limit of 10 s on the slowest receipt of `slow-validators.toml` had become a limit on the p99.

## Cause

Almost every late transfer was admitted 4 to 6 s into the run. Clients had moved their excess to the idle lanes, and each filled its initial headroom of 280 KB, which takes such links over 5 s.
An owner withdrew that headroom only once a batch was not proposable after 15Δ. [A lower threshold](../flow-credit.md#draining-the-queues-of-slow-links) had failed, because hostile validators and jitter can delay a batch that long.

## Fix

The owner also measures the time until f + 1 peers have reported a batch. Faulty validators cannot raise it above the delay to the median honest one, so its threshold can be low:
3Δ, one gap between slots, and four times the excess of the quorum round trip. Above it, the headroom follows the speed of the latest batch, and the clients' credit follows the window.

Each cell has the means of the p99 and of the slowest receipt in seconds, over 5 or 10 seeds.

| Rule | `slow-validators` | `long-paths` |
|---|---|---|
| Before | 8.1; 12.8 | 14.7; 16.7 |
| Late reports start the existing congestion, at 5Δ | 4.7; 8.3 | 15.8; 20.0 |
| They only end the initial headroom, at 3Δ | 4.2; 8.7, with 57% more `busy` answers | |
| They also lower the credit, and count only until a longer round trip explains them | 4.1; 7.2 | 14.7; 17.1 |
| **The same after two samples in a row, with the release's other changes** | 4.8; 9.6 | 14.7; 17.5 |

The congestion of the second row lasts while batches are slow, so a path that had just become longer started it for good. The second sample keeps a pause of the process from counting.
Under [the attack that rejected the earlier rules](../client-spreading.md#a-bank-above-its-lane-under-attack), the p99 is 4.1 s before and after.

## What remains

Three of ten seeds still have a receipt over 10 s, and up to 18 s, against all five before. In the traces that were read, such transfers waited in a client that was not shedding, or for an owner whose own link is
[below the rate of blocks](saturated-validator-stays-behind.md#what-remains). The p99 still misses the target of 3 s.

## Tests

`overload_of_slow_links_delays_no_receipt_by_ten_seconds` in `morrow-sim`, and `lasting_wait_for_the_first_reports_ends_the_initial_headroom` in `morrow-core`.
