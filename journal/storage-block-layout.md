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

## Format version 6

Values are Borsh, and checksums are CRC-32. A checksum covers an 8-byte address and then the bytes it
protects. `crates/morrow-storage/tests/fixtures` holds an example of each file in each version.

All files but the index start like this:

| Offset | Field |
|---|---|
| 0 | `MORROWDB`, version (4), network id (32), validator (2), checksum (4) with address 0 |
| 50 | Watermark (4), checksum (4) with address 50 |
| 58 | Frames |

The watermark is the offset up to which a sync has completed. An invalid frame below it is damage, and
one at or above it is a torn tail. A segment counts as synced to its end if its watermark is invalid, or if it has a successor and is not the open history segment. In the vote log,
an invalid frame is also damage if the watermark is invalid and is no mix of the values for two valid frames.

Each half of `votes.log` is one such file, with the same bytes and offsets. Damage to either half counts as lost state.

A frame is `length (4), kind (1), payload checksum (4), header checksum (4), payload`, with at most
64 MiB of payload. The payload checksum has address 0. The header checksum has the address
`segment << 32 | payload offset`. A location is the `segment, offset, length` (4 each) of a payload
or of transfers inside one.

| Kind | Payload |
|---|---|
| 1 | A vote log record, or since version 6 the tag 253 and a [vote serial](vote-serial.md) (8) |
| 2 | Evidence |
| 3 | Manifest: replay segment and offset, first segment and index file, first retained height, stored height ranges, unordered batches with their locations. If there are history segments, then the highest block of each, the replay segment and offset of the open one, and the synced length of each and of the segment before it. If damaged heights await their repair, those three values and then these ranges. If a start has dropped unreadable blocks or a block has been taken back, those four values, the dropped ranges, and by segment the highest such block. |
| 4 | Segment start: highest block so far, oldest segment with an unordered batch, first retained height |
| 5 | A batch: id, parent's digest, transfers, parent's index (8) |
| 6 | Transfers of a fetched block |
| 7 | Tree page, for 256 transfers: the Merkle root of each group of 16, then extents (location, transfer count, checksum) |
| 8 | Key page: up to 256 entries of `key (16), position (4)`, sorted across the block |
| 9 | The block's proposal and finalization |
| 10 | Block head, written last: certified header, lane indexes and [clock state](outage-time.md#early-ids), location of kind 9, highest id second, and for each page both locations, its root and its first key |
| 11 | A package or handover in `epochs.log` |
| 12 | Sender page: 256 ascending entries of `group of 16 transfers (3), height (5), first bytes of the sender (6)`, each one little-endian number. A file's last page is shorter. The group `0xffffff` stands for pruned blocks. |
| 13 | The view in `batch-loss` |
| 14 | An epoch (8) and evidence, in `evidence-copies.log` |

An index entry has 32 bytes: the head's location, the block's timestamp, its lowest and highest id
second, and a checksum whose address is the height. The index and the manifest are written after every
64 MiB or 256 blocks and for each new segment, and a start replays only what follows.

A proposal is the tag 2^64 - 4, [witnessed time](outage-time.md#rules), view, parent's view, parent's digest, timestamp, seed and cut.

[Formats](../docs/reference/formats.md#archive) has the encoding of an archive.

### Directories of earlier versions

A directory of version 1 to 4 opens without conversion. The first start rewrites `votes.log` as version 5, and **an earlier build
then refuses the directory** and changes nothing. Old frames stay as they are, and new ones can follow them in the same segment.

A proposal of version 2 has the tag 2^64 - 1 and no witnessed time. Versions 3 and 4 have the next two lower tags. Each keeps its digest and its header, and gets no new vote.

| In version 1 | How it is read |
|---|---|
| A batch ends after its transfers | Its parent has the previous index. Its digest is unchanged. |
| A proposal has no tag | It keeps its bytes and digest, and gets no new vote. |
| A proposal is finalized, but its block is not stored | It is sequenced by the rules of version 1, so it yields the header that other validators may have stored: no batch expires, its own seed orders the lanes, and block time is its timestamp, or 1 ms after the previous block's if that is later. |

## Lookups

An id's creation time limits the range of blocks that can hold it, and a binary search finds them.

| Result | Condition |
|---|---|
| Receipt, or conflict | A stored block holds the sender and id |
| Expired | All blocks of the range, and one at each end, are stored and intact, and none holds the id |
| Pruned | Retention removed a block that may be in the range |
| Unknown | The range is not over, or a block that may be in it is missing or damaged |
