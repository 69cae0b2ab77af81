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

## The rules that the tests check

- A record is durable once `sync` returns. A group of appends costs one `fdatasync`. The vote log and
  the data log share no file, so a vote never waits behind a write of transfers.
- A failed write or sync is never retried, and the process stops. So does a sync of a deleted file, and a `votes.log` that was renamed.
- A start trims a torn tail, and rewrites and syncs what is left of it. Everything that the validator
  restores is durable, also after a kill or a failed sync.
- A start logs each damaged segment and each trimmed tail. A damaged segment keeps its bytes, and nothing is appended to it. A validator fetches
  the blocks that the damage hides, and an [observer](../docs/integrate/observer.md#damaged-segments) first recovers them from the file.
- A start compares the files with the manifest, and a running validator repeats that every 10 s, or at most 2% of the time. It logs each segment or index file that is
  missing, truncated or outdated, and each foreign index file. The validator is not [whole](../docs/operate/monitoring.md#signals) until it has fetched their blocks.
  It writes the index entries of its highest 2,048 blocks again from memory.
- A start renames a damaged `epochs.log`, `evidence.log` or `evidence-copies.log` to `NAME.damaged-N`, logs that, and continues with the intact records. Each start searches those files
  for further records, and stores the ones that verify against genesis. Until that start, commands that read a damaged log fail.
- A read that fails with `EIO`, `EUCLEAN` or `EBADMSG` is tried three times, and then counts as damage. It never counts as a torn tail, and removes no bytes.
  The periodic check takes back a block that has become readable again, also below a gap, unless a generation has abandoned it.
  A gap can hide an undeclared rollback of a quorum, whose lost blocks then return.
- Every read is checksummed. A damaged block is never served; the validator fetches it again. A
  background scrub looks for damage. It runs downward and wraps around, from a random height at each
  start, so frequent restarts still reach every block.
- Keys, genesis, configuration, receipts, archives and ceremony files are written under a temporary
  name, synced and renamed. Their directory is then synced, and so is the parent of each new directory.
- Storage assumes that the disk honors flushes, and that a torn write leaves each byte old or new.

A vote leaves after one sync. The [watermark](storage-block-layout.md#format-version-6) that covers it becomes durable only with the next, so after a power cut, damage to that vote would look like a torn tail.
`votes.log` therefore holds the log twice, and a start takes the longer copy. Only separate faults in both copies of that very vote, together with the power cut, could hide it.

A new installation must set `retention_hours`. With `inf` nothing is deleted, so the disk fills at the network's rate, which hostile members can raise to the data budget. With a period, the validator prunes blocks that are that much
older than its highest block, both by timestamp and at one block per `block_interval_ms`.
A [jump of block time](../docs/operate/clocks.md#retention) does not count, so a wrong clock deletes nothing.
It never prunes the duplicate window, a block with an unexpired [early id](../docs/operate/clocks.md#early-ids), an unordered batch, evidence, or a block that is not yet indexed or uploaded.
Disk space is freed by deleting whole segments, at most 8 each time the manifest is written. A batch that is never ordered can keep
up to 6 further segments on disk. Pruning cannot be undone by a longer period. A validator that
recovers from a lost disk fetches only its retention period, and reports older blocks as pruned. With or without a period, it writes the blocks of a gap of 16 or more heights to
separate *history segments*, and deletes each as soon as its blocks are pruned, so a recovery needs about one further segment of space.

## Runs on a loaded machine

`cargo run --release -p morrow-storage --example measure -- DIR`, on one thread of an AMD EPYC virtual
machine with ext4 (no journal), while other work kept the load average between 18 and 42 on 32 cores.
Each cell is the best and the worst of three runs, at the median unless stated. Blocks are one second
apart, with 2,000 batches of 170-byte transfers. "Uncached" evicts the guest's page cache only.

| | 20,000/s, 400 blocks | 200,000/s, 40 blocks |
|---|---|---|
| Append and sync 50 ms of batches | 0.8 to 0.9 ms | 2.2 to 3.9 ms |
| Append and sync a block | 4.4 to 5.6 ms | 28 to 31 ms |
| Start (6.6 and 8 million keys in the window) | 137 to 227 ms | 138 to 202 ms |
| Start, uncached | 456 to 502 ms | 256 to 356 ms |
| Receipts for 40% of the last 3 blocks, shuffled | 3.8 to 4.7 µs | 18 to 21 µs |
| Receipt from any block | 40 to 43 µs | 27 to 38 µs |
| Receipt from any block, uncached | 0.47 to 0.60 ms | 0.26 to 0.48 ms |
| Absent id, new | 4.5 to 5.6 µs | 5.2 to 7.4 µs |
| Absent id, from the middle of the history | 23 to 29 µs | 10 to 15 µs |
| Reading chunks, million transfers/s | 4.9 to 5.2 | 15 to 23 |
| Reading chunks, uncached | 1.3 to 4.1 | 3.0 to 4.3 |

| Blocks of 2 transfers, at a load average of 100 to 160 | 1,000 blocks | 1,000,000 blocks |
|---|---|---|
| Start | 4.9 to 6.8 ms | 5.8 to 6.6 ms |
| Receipt from any block | 19 to 27 µs | 43 to 47 µs |
| Absent id, from the middle of the history | 28 to 40 µs | 40 to 42 µs |

- Appending and syncing a vote takes 0.26 to 0.28 ms (p99 0.5 to 1.5 ms). Rewriting the vote log takes
  5 to 6 ms for each 0.9 MiB of records, after a sync has been reported.
- A block of 204 MB takes 128 to 205 ms to append and sync.
- A start reads the keys of the duplicate window, 20 bytes each, so it grows with the transfer rate. It also opens every segment and index file, which the tables do not include.
- If every block holds an id from each end of its range, an absent id costs 49 to 64 µs when new, and
  0.43 to 0.61 ms when old.
- Readers cache at most 16 MiB and 8 open files. The node clears both every second.

## Latency of the main operations

`cargo run --release -p morrow-storage --example measure -- DIR` gives these medians on one thread of a loaded AMD EPYC virtual machine with ext4.
Each cell spans three runs.

| | 20,000 transfers/s | 200,000 transfers/s |
|---|---|---|
| Append and sync a block | 4.4 to 5.6 ms | 28 to 31 ms |
| Start, uncached | 456 to 502 ms | 256 to 356 ms |
| Receipt from any block | 40 to 43 µs | 27 to 38 µs |
| The same, uncached | 0.47 to 0.60 ms | 0.26 to 0.48 ms |

Syncing a vote takes 0.3 ms. A lookup in a history 1,000 times as long takes about twice the time.
