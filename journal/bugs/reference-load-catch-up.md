# A validator never caught up at the reference load on 100 Mbit/s

Found by a model that tested consensus, lanes and catch-up, on 0.3.0.
After 20 s down, it received 1,013 MB for 339 MB of log while its lag grew.

## Cause

That of [the slow link](twice-budget-catch-up.md), and two more with blocks of several chunks. Each hedge downloaded its whole block beside the first attempt. And peers drop requests once their answers have queued for 3Δ, which looks like silence and starts more hedges.

## Fix

The first version passed on real processes once and failed the next time. The passing run had been in the short interval, where a block is one chunk. A simulation with the short interval off failed every time.

| Cumulative change | Useful chunks, six seeds | Caught up |
|---|---|---|
| Adaptive timeouts, and one download more or fewer for each chunk (three seeds) | 33 to 39% | None |
| Only the furthest attempt that is on time asks for more chunks | 33 to 38% | None |
| A lower limit delays starts instead of dropping partial downloads, and falls from 3Δ | 51 to 66% | None |
| Large chunks add one download for each round, and only within 2Δ | 72 to 78% | All, in 14 to 17 s |

Three of three runs on real processes then caught up. The cost is a slower start on a fast link, with 4 downloads instead of 16.

## Tests

`large-block-catch-up.toml` in `morrow-sim`.
