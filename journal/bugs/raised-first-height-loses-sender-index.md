# Raising `first_height` after a recovery from archives stopped every new key

A model that tested the operator's tools found it on real processes. Once the old directories were deleted too, the sender index of those heights was lost for good.

**Cause.** After the loss of every disk, the archives answer in place of the sender index, and no node rebuilds it. Nothing checked that before a member gave up archived heights.

**Fix.** A validator's start refuses a `first_height` above heights that its record of archived heights lists and that its index lacks. It names `recover export-index`, which rebuilds them. The check needs no request to the store.

**Rejected.** A rebuild in the background would make every member download its whole archive unasked, for months at the reference load, and the refusal would still be needed meanwhile.

**Cost.** `--check` cannot read the index, so only the start refuses. A wiped validator must first have fetched its index.

**Not covered.** A `first_height` that is raised at the first start of this release, or of an empty data directory. An observer has no such command, and is not checked.

**Test.** `first_height_is_raised_only_above_indexed_heights`, in which a new key pays after the rebuild.
