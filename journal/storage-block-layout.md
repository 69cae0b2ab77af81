# Block layout, lookups and retention

## Problem

Transfers reach the disk as batches, before their order is known. Writing them again in log order
would double 34 MB/s at the peak rate. Yet a receipt must not read a block of up to 200 MB, a start
must not depend on years of history, and "expired" must never be false.

## Options

Only the chosen designs were built. The others were dropped on these estimates.

| Question | Options | Choice |
|---|---|---|
| Key to block | A global LSM or hash index: 1.7 billion keys a day, compaction threads, and not deterministic. A Bloom filter per block: still one read per block. | The id's time bounds the blocks. Each block has its own sorted keys, and the height index holds the lowest and highest id second, so most blocks cost no read. |
| Merkle path | Rehash the block: 6.5 ms at 20,000 transfers. Store every level: 64 bytes per transfer. | Store the roots of 16 and of 256 transfers: about 2 bytes per transfer, and 46 hashes per receipt. |
| Checksum of transfers | The batch frame's: a receipt would read up to 512 KiB. The Merkle root: catch-up would hash all that it serves. | A CRC per extent of at most 16 transfers. |
| Height to block | A footer per segment: backfilled and repaired blocks break the order, and 1,500 segments a day would be listed at start. | Fixed-size entries in sparse files, written with each manifest. A start lists nothing. |

## Measurements

Medians of three alternating runs, on a loaded machine.

**Reading index entries in runs.** I expected a block that the id second excludes to cost about 50 ns.
It cost about 700: each took two locks, two range searches and a map lookup or a system call. Entries
are now read 32 at a time. Nothing else changed between these columns.

| 1,000,000 blocks | Before | After |
|---|---|---|
| Absent id, old (330 blocks in range) | 229, 224, 325 µs | 61, 56, 44 µs |
| Absent id, new (30 blocks) | 26, 22, 32 µs | 7.7, 7.2, 5.3 µs |
| Receipt | 33, 43, 43 µs | 47, 47, 37 µs |

**Caching verified groups.** After a failover one bank asks for its own transfers, which are adjacent
in the log, so up to 16 lookups share a group.

| 20,000/s | Heads only | Heads and groups |
|---|---|---|
| 40% of the last 3 blocks, shuffled | 17.0, 18.2, 18.7 µs | 4.8, 4.9, 4.5 µs |
| Any block | 37, 37, 40 µs | 40, 42, 40 µs |

At 200,000/s that working set exceeds the 8 MiB of groups, and a shuffled lookup costs 18 to 21 µs.

**The id-second filter can be defeated.** One old and one early id in each block make every block of
the range a candidate: an absent old id then costs 0.43 to 0.61 ms instead of 23 to 29 µs, and two reads
per block if uncached. Found transfers are unaffected, because the search starts at the id's creation
time. I left this to the node's rate limit on lookups. A bitmap of seconds would fall to 330 such ids.

**Not optimized.** A block of 200,000 transfers holds the data log for about 30 ms, to sort its keys,
checksum its extents and write 4.5 MB. It is written after its durability certificate, so no receipt
waits for it, but batches do. Deleting a segment holds it for about 40 ms.

## "Expired"

The search must see consecutive heights from a block at or before the id's range to one after it.
Timestamps increase strictly, so nothing else can hold the id. It keeps searching past a gap, because a
receipt is a better answer than "incomplete". Retention keeps one block older than its cutoff. That block
is the lower anchor of this proof and the end of the restored window, so no pruned timestamp is stored.

## Retention without per-segment state

A block refers to batches in earlier segments, so a segment's own contents do not say when it can go.
Reference counts would grow with history. Instead each segment starts with the highest block so far
and the oldest segment that still has an unordered batch. Once that block is pruned, everything before
that segment is unreferenced. A hostile lane can leave a batch unordered for ever, so one that is more
than 4 segments old is copied forward. I assumed that this delays deletion by 4 segments. It is 6, as
a test that expected a deletion showed: the copy happens after the start record is written, and must,
because a crash can come between them.
