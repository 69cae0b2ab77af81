# History in an object store

**Problem.** The log grows by 358 GB a day at 20,000 transfers a second, and banks keep it for ten years. Retention pruned whether or not an export had succeeded.
An earlier run measured 57 s for a wiped validator to fetch 4.9 GB, which is 35 hours for 30 days, and a cold start of 4.4 s with that many segments.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What is uploaded | Archives, which verify alone | Segments: they differ between validators, and refer to earlier segments. |
| Compression | Columns and an account dictionary, in frames of 4 MiB, at zstd level 1 | In a prototype, plain frames of 256 transfers took 145 bytes, columns of 20,000 took 126, and columns of 1.2 million 112. A receipt reads a whole frame. No other level was measured. |
| Proof of absence | The uploader signs a catalog, whose digests cover each index page and frame | Confirmation of digests by f + 1 members: it needs equal object boundaries and compressed bytes everywhere. A joiner therefore rebuilds its indexes. The identity key: it rotates, and observers have none. |
| The catalog | One signed object per 4,096 heights, under a computable name | A local file, which grows and which a wiped node must download. A copy-on-write tree: one lost node hides a subtree. Listings alone prove nothing. |
| The index | A separate object | Inside the archive: it belongs to one bank, and the blocks belong to all. |
| Exports | Version 3 | Version 4, which released verifiers refuse. |
| The end of an object | 64 MiB, or half a transfer lifetime | 2^20 transfers or 4,096 heights: at a low rate, an hour would not be uploaded. |
| What a wiped validator skips | Storage prunes an archived gap below the duplicate window, and the core follows | A retention of zero in the core: rolling wipes during an outage of the stores would lose blocks. |

Every signed record stays true, so a rollback of the store only hides blocks. No conditional write is needed, and a lost update is ordinary damage.

## Search by time

The most requests for a receipt, of 200 cold lookups in 2,500 directories with uneven block rates and outages:

| Method | Requests |
|---|---|
| Interpolation between the bounds, with every third step a bisection | 23 |
| The secant through the last two probes | 13, and 17 for the 77,000 directories of ten years |

The first was expected to need three or four. One bound stays far away, so it converged more slowly than a bisection.

## Upload speed

| Step | Cores at 20,000/s | Backlog, transfers/s |
|---|---|---|
| One thread | 0.057 | 300,000 to 351,000, but the script stopped before the last object, which overstated it |
| Compression beside the previous upload, and a corrected script | 0.056 | 264,000 to 286,000 |
| Rows are transposed column by column | 0.044 | 347,000 to 354,000 |

The gain of the second thread alone is therefore unknown. A profile gave 13% to a closure that stored each byte of a row, and 24% to SHA-256. Without that closure,
`archive upload` of 1.2 million transfers took 1.8 to 2.4 s of CPU time instead of 3.0 to 3.5 s, in three alternating runs.

## Faults found

- A start on a full volume listed the unarchived blocks through a reader without the archive's setting, got none, and pruned without an upload. The first test of that path found it.
  Only pruning now depends on the setting.
- A model that had not written the code restored every disk from early backups. The generation abandoned 6,002 acknowledged transfers that all four stores held.
  `recover prepare` now restores them first. It reads every block before it writes one, because a partial duplicate window would stall the network.
- The simulator's final check read through the process's cache, which hid damage until an eviction. It now opens the store again.
- A wiped validator whose peers refused its old blocks before it had skipped them counted those blocks as pruned everywhere until a restart, although its archive had them.
  Earlier pruning made that order likely, and an existing test failed. Expiry now also clears that count.
- The archive key was not sealed. Together with write access to the store, it forges a proof of absence, so it is a secret like the others.

## What grew with the log

`cargo run -p morrow-storage --example measure -- DIR segments age`, in an optimized development build on ext4, on 32 cores with a load average of 50 to 250.
`segments` writes as many files as the period fills at 20,000 transfers a second, each with one block. It evicts their pages, but not their inodes. Each cell has three runs.

| Start, after an eviction | 3 days, 4,002 segments | 30 days, 40,020 segments |
|---|---|---|
| Reads every segment's header | 0.77, 1.4 and 1.1 s | 0.68, 3.2 and 3.3 s |
| Reads the latest 256, and lists the others | 45, 76 and 92 ms | 0.31, 0.35 and 0.31 s |
| The background check after that | 0.04, 0.28 and 0.43 s | 0.34, 4.7 and 4.1 s |

The first eviction of each series had little effect, probably because the pages were still dirty. The two series ran one after the other, and the first under the higher load.
The cost of the change is that a truncated old segment goes unnoticed for the seconds of that check. A missing one is still found by the start, and offline readers still check everything.
Reading the headers in parallel would have kept the old guarantee, but the crate has no threads, and the time would still follow the period.

`timestamps.bin` does not matter to a start or a lookup. At height 315 million, with a sparse file of that length, a start took 58 ms at the median of five, and one timestamp 0.3 ms.

Fetching it does matter. A peer sends 256 KiB/s, so ten years take at least 2.7 hours by calculation, and about 11 hours if each page waits for 50 peers. `/safez` failed for that long.

| Option | Result |
|---|---|
| Fetch nothing for archived heights | Each wipe would remove a holder for good. Members without an archive could then fetch neither the index nor the timestamps, and their clients need f + 1 answers. |
| Serve peers from the archive | It has no table of timestamps, so one page would read 4,096 whole blocks. |
| **Fetch in the background, and answer clients from the archive** | `/safez` of the wiped validator waits for nothing old. A wipe of another one still needs 2f + 1 holders of the index, so in a network of four it waits for the download. |

## Pruning by time

Retention advanced with each manifest, which came every 256 blocks, and only over blocks whose sender index was written. On a loaded machine, tests with a period of seconds waited
for those counts until they timed out. A node now also writes both after an eighth of its period in block time. With one-second blocks and a period of an hour or more, the counts still come first.

## Layout

| Object below `URL/GENERATION/` | Contents |
|---|---|
| `coverage` | Signed: the uploaded ranges of heights |
| `damage` | Signed: the ranges that the scrub has found damaged. Absent until it finds any. |
| `START/catalog` | Signed: the objects of the 4,096 heights from START, each with its timestamps and its index's digest |
| `START/FIRST-LAST.archive` | An [archive of version 4](../docs/reference/formats.md#archive), which `morrow archive verify` checks offline. It ends at 64 MiB, or after half a transfer lifetime's blocks. |
| `START/FIRST-LAST.index` | The frame of each id and each sender, and the digest of each frame and index page |
| `START/FIRST-LAST.summary`, `.senders` | Signed: the senders of 1, 32, 1,024 or 32,768 directories, by which a listing skips them |


Every 10 s, a node compares one directory with its catalog. It also reads all objects again, at 1 MiB/s.

## Measurements

`python3 -m scripts.measure_archive 20000 70` runs four validators and SeaweedFS on loopback and tmpfs, with 1.4 million transfers of 170 bytes and a lifetime of 60 s.
These are three runs of a release build of commit 84c82b45, on four cores of a 32-core AMD EPYC virtual machine whose load average was 37 to 189.

| Measure | Target | Result |
|---|---|---|
| Bytes a transfer in the store, with indexes | 150 | 131.0, 131.0, 130.9 |
| `morrow receipt` for an archived transfer, with the command's start, 100 a run | 100 ms | Median 45, 43, 51 ms; maximum 73, 70, 79 ms |
| Start after a kill, until `/metrics` answers (polled every 50 ms) | 2 s | 0.07, 0.07, 0.08 s |
| A wiped validator is whole | 120 s | 38.4, 38.5, 38.5 s |
| Upload of a backlog by an observer, nine times | 300,000/s | 331,000 to 453,000/s, median 392,000 |
| CPU time of the archive's threads at 20,000 transfers/s | 0.1 cores | 0.048, 0.045, 0.047 |

The wipe is of an idle network, so it includes no download of a full duplicate window. The upload rate is that of a backlog, not of a live load, and is timed from the first pending block.

With the 77,000 directories of ten years, each reduced to one object in memory, a start takes 1 request. Of 200 cold reads, a receipt takes at most 17, and listing a key with one transfer at most 265:
`cargo test -p morrow-archive ten_years -- --ignored --nocapture`. No real store or network of that age was run.
