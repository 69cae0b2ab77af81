# Telling a torn tail from damage, and the cost of a vote's sync

## Problem

After a power cut, the end of the vote log may be invalid because a write was torn. No vote from that
write left the process, so trimming it is safe. The end may also be invalid because a synced record
rotted. That vote was sent, and trimming it lets the validator sign a conflicting one. Calling every
invalid tail lost state is no answer: after a power cut of the whole cluster more than f validators
would abstain, and the network would not resume unaided.

## Options

| Option | Verdict |
|---|---|
| An invalid frame is damage if a valid one follows it | Wrong both ways. A group commit can persist its second sector and not its first, which then counts as damage. Damage to the last record, the most dangerous one, counts as torn. |
| A commit marker with a second sync | Exact, but doubles the latency of every vote. |
| An unsynced marker appended after each sync | One sync. But finding it behind a damaged length needs a byte-wise search, and peers choose bytes in the log (digests in proposals, memos in the data log). Storage has no randomness with which to salt a marker. A truncation also removes it silently. |
| **A watermark at a fixed offset, overwritten after each sync** | Chosen. One sync, no search, and truncation of synced records is seen. |

The watermark is written after `fdatasync` returns and becomes durable with the next one, so it never
overstates. After a kill it is exact. After a power cut it can lag by one group. Damage to exactly that
group, at the same time, reads as torn; the restart protocol covers it as a rollback. Writing the
watermark before the sync would close that gap, and turns ordinary power cuts into lost state: five
tests fail when the two lines are swapped.

For the same reason that rules out a marker search, a scan never searches for the next frame after a
damaged header. It jumps to the watermark, which is a known boundary.

Lost state needs no record of its own. A start rewrites the log atomically, without any vote floor if
it saw damage, so every crash leaves either the damaged file or one with no floor.

## Cost

A script wrote 600 bytes and called `fdatasync`, 1,500 times for each variant in turn. Medians in µs
over six runs, on a loaded machine; the second of each pair ran beside a 34 MB/s writer.

| Variant | Runs |
|---|---|
| Append, with watermark | 294, 263, 293, 425, 402, 384 |
| `fallocate`, with watermark | 290, 253, 282, 398, 379, 366 |
| Zero-filled by one 1 MiB write, with watermark | 285, 251, 298, 428, 408, 401 |
| **Zero-filled by 4 KiB writes, with watermark** | 277, 246, 272, 379, 378, 353 |
| The same without watermark | 254, 229, 256, 351, 344, 330 |

The watermark costs about 8%. Preallocation gains 6 to 11%, far less than I expected. A first run of
the benchmark showed 182 against 308 µs and I nearly recorded that; later runs gave 263 against 259,
265 against 294 and 283 against 257. The first figure was other load. The test machine's ext4 has no
journal, which is where an append should pay most, so the gain on a journaling file system is
unmeasured. Preallocation stays because it also reserves the vote log's space on a filling disk. The
data log has none: zero-filling would double its writes.

Filling with one large write gained nothing over appending. My guess is that it creates large cached
pages which are written back whole; I did not confirm it.

## Pruning

Deleting old files of a segmented log needs floors copied forward and a check for missing files. One
file that is rewritten from the few live records in memory needs neither. A rewrite takes 5 to 6 ms, so
`compact` is a separate call that a driver makes after it has reported the sync.

## A failed sync, and a deleted directory

Linux marks pages clean after a failed sync. The restarted process then reads records that are not on
the disk, and its own sync succeeds without writing them. "Sync everything at start" is therefore not
enough. The start rewrites every byte above the watermark, which is cheap only because the watermark
bounds them.

A review of the first version found that a process whose directory was deleted kept confirming syncs,
and that its next rewrite went by path into whatever directory now had that name. Names now resolve
against the locked descriptor, and a sync checks the link count. That `fstat` was not measurable in the
script above.
