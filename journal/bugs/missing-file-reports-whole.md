# A validator was whole without a segment or index file

A model that tested storage, retention and clocks found it. With its index file deleted, a validator passed `/safez` at once, and repaired one block a
second.

**Cause.** A start believed the manifest's heights, and the scrub paused after each damaged block.

**Fix.** `file_check.rs` measures every segment, and compares both ends of each index range with their blocks. Where a file is suspect, it marks every
block that needs the lost bytes. It runs at a start, after damage, and periodically.

**Options.** A scrub without its pause would mark the whole history as damaged during a short outage of the volume, so the check marks nothing for a
read error. Reading every block at a start is too slow.

**Cost.** A start opens every segment and index file, and reads the whole index if a segment is short or missing. This was not measured.

**Test.** `lost_files::start_finds_every_block_of_a_lost_file` and `file_check_finds_every_block_of_a_file_that_is_lost_during_a_run`.
