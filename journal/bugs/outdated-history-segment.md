# An outdated copy of a history segment went unnoticed

A model suspected it from the code, and another proved it with a storage test. After an earlier copy replaced a segment of a recovery, a start still counted the blocks that the copy lacks.

**Cause.** The file check takes a closed segment as suspect if it is below the segment size. History segments, and those that they end early, are exempt, and an outdated copy agrees with its own watermark.

**Fix.** The manifest holds the synced length of each such segment. Treating them all as suspect would have read their blocks' index entries every 10 s.

**Cost.** 8 bytes of manifest for each.

**Test.** `lost_files::outdated_copy_of_any_segment_of_a_recovery_is_noticed`.
