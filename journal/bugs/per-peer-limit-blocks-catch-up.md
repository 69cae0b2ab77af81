# A validator with a slow path to each peer never caught up

Found by a model that tested the core. With 1 MB/s from each of six peers and 2 MB/s of blocks, it fell further behind after an outage of 30 s.
Another model then showed it after a suspension of 4 s, once live data was [paused](saturated-validator-stays-behind.md).

## Causes

1. A peer drops requests while the probe behind a slow answer is unacknowledged. The request for the next chunk leaves just before that acknowledgement, so on a slow path it was dropped.
2. Slow chunks lowered the limit to two downloads, as if the validator's own link were full.
3. Downloads went to the same few peers, because each dropped request penalized another.

## Fix

One run of the first script for each row, on a busy machine:

| Cumulative change | Received | Result after 90 s |
|---|---|---|
| Only the pause | 1.0 to 2.0 MB/s | 67 s behind |
| A peer keeps the latest request for 3Δ. A slow chunk raises the limit if more downloads have not slowed it. | 1.9 to 4.2 MB/s | 8 s behind, and still paused |
| The pause ends once the latest block is on its way | 1.2 to 3.0 MB/s | 59 s behind, so the previous run had been luck |
| **At least six downloads, and idle peers first while answers are slow** | 3.1 to 5.2 MB/s | Ready after 45 s |

## Cost

On one shared link, six downloads queue longer than two. The largest lag of `saturated-link.toml` rose from 19.1 to 19.7 s.

## Test

`request_that_precedes_the_acknowledgement_of_a_slow_chunk_is_served` in `morrow-core` covers the first cause. The simulator has no limit for each path, so only the runs on real processes cover the others.
