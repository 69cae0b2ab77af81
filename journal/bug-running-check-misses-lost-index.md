# A running validator misses the loss of cached index entries (open)

A model that attacked the storage fixes found it. With its newest index file deleted, a running validator stayed whole, and exports from its directory failed.

**Cause.** The file check uses the entries of the highest 2,048 blocks from memory. The validator still serves those blocks, but another process cannot find them.
Its next start notices the loss, and fetches them again.

**Why it is open.** No fix was tried. The data log should write those entries again. The checking thread cannot, because it would race with the data log for the file.

**Test.** `lost_files::known_issue_file_check_misses_an_index_file_whose_entries_are_cached` is expected to fail.
