# Whether the storage tests can fail

## Problem

The fault tests passed almost at once, which says as much about the tests as about the code. A crash
test with a forgiving disk, or an oracle that reads the implementation's own state, passes anything.

## The disk and the model

`MemoryDisk` keeps a file as shared 512-byte sectors with the durable version of each dirty one. A
power loss keeps, drops or tears each independently, picks a length, and keeps any subset of directory
changes. A failed sync leaves its sectors readable and never durable. Keeping only a prefix of the
unsynced writes would be simpler, but cannot produce a valid frame behind an invalid one.

The model is the list of appended records and the count that was synced. A restart must equal some
prefix that is at least that long. The expected result of a lookup comes from the whole chain by brute
force, and must match exactly, so a needless "incomplete" fails as a false "expired" does. 10,000
random sequences passed; the default run has 256.

## Deliberate defects

I planted twelve defects, one at a time.

| Defect | Failing tests |
|---|---|
| No directory sync after creating a log | 12 |
| No sync before a new segment | 14 |
| No sync of the index | 9 |
| Retention ignores the duplicate window | 6 |
| Retention ignores references to earlier segments | 5 |
| Watermark written before the sync | 5 |
| A lookup ignores a gap below the id's time | 5 |
| A start does not rewrite unsynced bytes | 3 |
| A start does not truncate the torn tail | 1 |
| No watermark after a sync | **0**, now 3 |
| No directory sync after creating an index file | **0**, now 1 |
| No directory sync at a start | **0**, now 1 |

The first survivor was the worst. The test that flips every bit of the vote log took the log's length
from the watermark, so with a stale watermark it flipped fewer bits and passed. It now computes the
length from the records. The other two need a failure at one operation, a power cut at another, and one
particular subset of directory changes. "A power cut at every operation" with four seeds did not reach
that; a short workload with every pair of operations and 32 seeds does.

One of my assertions was wrong rather than the code: that only unordered batches are restored after
damage. When the highest block is lost, its batches are unordered again, and should be.

## Fuzzing

A fuzzer cannot solve a CRC, so random edits would test only the checksum. Under `cfg(fuzzing)` every
checksum is zero, and inputs are edits of a valid directory. Four minutes for each target, with a limit
of 128 MB per allocation, found nothing:

| Target | Runs |
|---|---|
| `data_directory` | 431,970 |
| `archive` | 149,782 |
| `proof` | 6,843,016 |
| `message` | 178,818,709 |

`data_directory` skips manifests that claim more than 100 segments or heights. When the highest blocks
are unreadable, a start walks down to the first intact one, which takes as long as the claim is large.

## Decoders that had no target

The gRPC messages, the peer framing, and genesis and receipt files got targets, and so did a whole validator
that is fed edits of a recorded run. `vote` had reached 25,000 runs in seven minutes, because each ran a round
of share checks. Split in two, `vote` made 8.1 million runs in ten minutes and `collector` 77,000.

No target failed, but reading the schema for one found a fault that inputs of 4 KiB cannot show. An empty
`TaggedResult` is 2 bytes on the wire and 296 in memory, so a response of 2 MiB made a client allocate 296 MiB
before it counted the entries. Boxing the fields would only have made the costly entry a few bytes longer. The
codec now first decodes an outline whose entries have no size, and the target repeats short inputs to 1 MiB.

## A wiped validator with retention

The fault harness found that a wiped validator answered `busy` for a pruned transfer. Catch-up stops at the
retention period at once, but storage moved its first height only with a manifest, up to 256 blocks later.
A sync now writes a manifest as soon as retention would
prune a gap.

## The largest block

The first test blocked every vote log's sync so that lanes would fill while no block was made. It timed out:
a validator refuses transfers after two intervals and 60Δ without a block. The second used an interval of 60 s
and passed in 16 s, by luck, since leaders propose at multiples of the interval. The test now waits for one to
begin.
