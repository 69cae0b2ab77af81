# A lost batch hid a stored vote from a recovery

A model noted it by reading, and a test confirmed it. A validator has voted for a block without knowing its certificate. One start cannot read that block's batch, or finds it damaged. Its report then had the lower height, although its vote log was intact, so it could approve a generation without that block and without an `ABANDONS` line.

**Cause.** Stored votes are not logged. The report infers them from the blocks that the validator can still sequence, and the next manifest forgets an unread batch.

**Fix.** The directory already records the highest view at such a loss. Every finalized proposal up to that view now counts as voted for. Taking the unread batches back would not cover damaged ones.

**Cost.** After such a loss, a report can be too high, which asks for a catch-up or for `--abandon-up-to`.

**Test.** `report_covers_a_finalized_block_whose_batch_a_start_could_not_read`.
