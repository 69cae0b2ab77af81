# Retention deleted recent blocks after a start with read errors

A model that tested the operator's tools found it. A validator started while reads of its last segment failed, and later took the blocks back.
Its first pruning then deleted that segment, with the last copy of a block that was 103 s old under a period of 150 s.

**Cause.** The start lowered the highest height below the unreadable blocks, and wrote that height into the next `SegmentStart`. Retention trusts
that no earlier segment has a higher block. A segment that was absent during one start had the same effect, also in an observer.

**Fix.** The manifest lists, by segment, the highest block that may need it, and retention stops at the first such segment. Three events add an entry:
a start that drops blocks, a check that takes a block back, and a replay that meets an understated `SegmentStart`, as after the loss of the manifest.

**Options.** Writing the old height into `SegmentStart` fails if the manifest is unreadable too. Comparing the index with each segment before its deletion
needs no state, but reads 32 bytes for every retained block each time.

**Cost.** An optional value at the end of the manifest, within format version 4. If the blocks are really lost, their segment stays until their heights are pruned.

**Test.** `read_errors::retention_keeps_the_segment_of_blocks_that_a_start_could_not_read`.
