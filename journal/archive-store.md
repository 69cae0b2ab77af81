# History in an object store

**Problem.** The log grows by 358 GB a day at 20,000 transfers a second, and banks keep it for ten years. Retention pruned whether or not an export had succeeded.
An earlier model-written study measured 57 s for a wiped validator to fetch 4.9 GB, which is 35 hours for 30 days, and a cold start of 4.4 s with that many segments.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What is uploaded | Archives, which verify alone | Segments: they differ between validators, and refer to earlier segments. |
| Compression | Columns and an account dictionary, in frames of 4 MiB, at zstd level 1 | In the study, plain frames of 256 transfers took 145 bytes, columns of 20,000 took 126, and columns of 1.2 million 112. A receipt reads a whole frame. No other level was measured. |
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

## Not done

- A wiped validator fetches the sender summaries and timestamps of pruned blocks from its peers, although its archive has both. `/safez` waits for that.
- `timestamps.bin` still grows by 10 bytes a block, and a start still opens each retained segment.
- The archive key is not sealed.

## Layout

| Object below `URL/GENERATION/` | Contents |
|---|---|
| `coverage` | Signed: the uploaded ranges of heights |
| `START/catalog` | Signed: the objects of the 4,096 heights from START, each with its timestamps and its index's digest |
| `START/FIRST-LAST.archive` | An [archive of version 4](../docs/reference/formats.md#archive), which `morrow archive verify` checks offline. It ends at 64 MiB, or after half a transfer lifetime's blocks. |
| `START/FIRST-LAST.index` | The frame of each id and each sender, and the digest of each frame and index page |
| `START/FIRST-LAST.summary`, `.senders` | Signed: the senders of 1, 32, 1,024 or 32,768 directories, by which a listing skips them |


Every 10 s, a node compares one directory with its catalog. It also reads all objects again, at 1 MiB/s.
