# A running validator missed the loss of cached index entries

A model that attacked the storage fixes found it. With its newest index file deleted, a running validator stayed whole, and exports from its directory failed.

**Cause.** The file check uses the entries of the highest 2,048 blocks from memory. The validator still serves those blocks, but another process cannot find them.
Its next start notices the loss, and fetches them again.

**Fix.** The check compares the cached entries with the file, logs it, and has the data log write them again with its next sync. The checking thread cannot write them
itself, because it would race with the data log for the file. Marking the blocks as lost would have cost a fetch of intact blocks.

A model that tested this found that a write after a truncation leaves a hole between valid ends. The periodic check now verifies every entry of the two newest files. In an older one, the scrub finds it.

**Cost.** Each check reads up to 4 MiB more.

**Test.** `lost_files::cached_entries_of_a_lost_index_file_are_written_again` and `truncated_index_file_is_noticed_after_it_has_grown_again`.
