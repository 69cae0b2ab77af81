# Erasure decoding

## Problem

`reed-solomon-simd` evaluates its erasure locator with two transforms over all 65,536 field elements, whatever the shard
count. Reading its source showed this. At a high load most lanes are coded, and most of their batches are small.

## Options

Its `Engine` trait lets a caller replace that step. For the high-rate codes that lanes use, the decoder reads only the values
at shard positions, which are a few thousand table lookups. Fastest of 200 alternating decodes of 150 shards, on Zen 5:

| Threshold | Shard bytes | Library, µs | Direct evaluation, µs |
|---|---|---|---|
| 101 | 256 | 249 | 44 |
| 135 | 768 | 335 | 97 |
| 101 | 1,024 | 318 | 114 |
| 101 | 10,240 | 1,314 | 1,064 |

The direct evaluation was chosen. Which values the decoder reads is not documented, so the version is pinned, and a test
decodes every threshold of seven shard counts.

The library's one-call `decode` also returns early without checking lengths if it gets no recovery shard. The decoder
object checks them in every case.
