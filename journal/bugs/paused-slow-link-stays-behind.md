# A paused validator on a slow link stays behind

**This is narrowed, and still open.** A model that tested the flow control found it on real processes. A validator on 8 Mbit/s kept up with 5 Mbit/s of load. After a pause of 5 s it needed over 20 s in 5 of 34 trials, where the spare rate allows about 8 s.

## Cause

Traces of `paused-slow-link.toml` showed three causes.

1. The next block shared the link with five later ones.
2. Before the first answer, every request became overdue after 150 ms, and stayed so. That answer then started a second download of each block.
3. The pause of live data ended while the latest block was still being downloaded. The validator then fetched that block's batches too, mostly from three peers each, and fell behind again.

## Fix

Downloads start two at a time. Quick answers or slow paths raise that, and only chunks that take over 10Δ lower it below six again.
Before the first answer, a later block waits 10Δ for its hedge, and the next one waits for late live data. The pause lasts until the latest block has arrived.

The largest lag in seconds, of which the pause itself takes about 5. The first rows have one change each.

| Change | Seed 1 | 2 | 3 | 4 | 5 | 6 | Above 8 s, of seeds 1 to 12 |
|---|---|---|---|---|---|---|---|
| None | 13.2 | 9.2 | 6.5 | 13.4 | 9.1 | 7.7 | 7 |
| No hedge of a batch while its peer, or any peer, delivers others | 13.2 | 9.2 | 6.5 | 13.4 | 9.1 | 7.7 | 7 |
| No fetch of batches while the next block is downloaded | 5.7 | 9.2 | 6.8 | 13.4 | 9.1 | 7.7 | 6 |
| No new download once live data is usable | 18.1 | 9.2 | 6.5 | 13.4 | 9.1 | 7.7 | 7 |
| No hedge of a later block while chunks arrive | 13.2 | 7.9 | 6.5 | 11.8 | 9.0 | 7.7 | 4 |
| One peer for each hedge while over four batches are missing | 6.6 | 9.2 | 6.5 | 13.4 | 9.1 | 7.7 | 6 |
| A pause as soon as downloads meet late live data | 18.0 | 9.2 | 6.5 | 13.4 | 9.1 | 7.7 | 7 |
| Later first hedges (2) | 15.2 | 9.2 | 5.1 | 13.4 | 9.1 | 7.7 | 7 |
| The longer pause (3) | 5.7 | 9.2 | 6.5 | 13.4 | 9.1 | 7.7 | 6 |
| Always two downloads on a full link | 8.3 | 7.5 | 5.1 | 5.1 | 7.6 | 5.7 | 2 |
| **The fix** | 5.1 | 6.4 | 5.1 | 5.2 | 9.3 | 6.0 | 1 |

A fixed two was not kept, because it would slow a catch-up over slow paths. In seeds 13 to 28, the largest lag fell from 23.2 to 11.1 s, and the median from 7.7 to 6.0 s.

## Real processes

I first took the simulations for a fix. Then a proxy limited one of four validators to 1 MB/s, at a load of 0.64 MB/s, which allows a catch-up in 9 s. The machine was busy with other work.

| Seconds until it is within two blocks | First pause of a process | Later pauses |
|---|---|---|
| Before | 26, 30, 36 | Median 12, at most 22, in 22 trials |
| The rules above | Median 25, and 9 of 11 above 20 | Median 10.5, at most 18, in 24 trials |
| Also the rule below | Median 18, and 3 of 10 above 20, at most 29 | Not run |

Only the first pause has no response times yet. By reading, its first requests then time out after 10Δ, while their answers wait behind 3 MB of live data, and those answers are discarded.
So before the first answer, a hedge now waits until 10Δ after the last late live data, for at most 50Δ in all, and the request stays open for 80Δ. That lowered the lags of `saturated-lanes` to at most 3.9 s too.

What takes the remaining time is not traced. The validator still downloads blocks whose batches are queued for it.

## Cost

Over slow paths, a catch-up takes 14 chunks to reach six downloads. A validator whose downloads take longer than a block period can go without live data for 15 s more.
Hostile peers that send late live data and ignore the first request of a catch-up delay it by up to 50Δ for each hedge until a chunk arrives.

## Tests

`paused_validator_on_a_slow_link_falls_no_further_behind` in `morrow-sim`, and `slow_link_runs_few_downloads_and_slow_paths_or_a_fast_link_many` and `first_request_waits_for_late_live_data_for_a_limited_time` in `morrow-core`.
`known_issue_paused_validator_on_a_slow_link_never_falls_further_behind` has the two seeds of 28 that still exceed 8 s.
