# A foreign or stale index file denied a paid transfer

A model that followed other models' unproven leads found it. With another network's index file, a validator answered `expired` for an acknowledged
transfer. A model that tested the operator's tools got the same from the validator's own file of before a wipe.

**Cause.** A lookup ended on an index entry's timestamp without reading its block. The cache of heads was keyed by location, and checked no height on
a hit.

**Fix.** Every use of a head, cached or not, compares it with the whole entry and the height. A lookup reads the block that ends its search, and the
file check marks the blocks of a replaced file.

**Options.** A checksum that covers the network would protect neither existing files nor against a stale file of the same network.

**Cost.** An `expired` answer reads up to two more heads and key pages.

**Test.** `lost_files::foreign_index_denies_no_transfer`, and for a cache hit `stale_index_entry_does_not_get_the_cached_head_of_another_block`.
