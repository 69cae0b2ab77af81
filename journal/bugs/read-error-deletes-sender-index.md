# One read error deleted the index of pruned senders

A model that followed other models' unproven leads found it. After one `EIO` on each of three validators, a new key could not pay.

**Cause.** A listing or merge forgot a run after any failed read, and the indexer deleted its file, although pruned blocks cannot be indexed again.

**Fix.** Such a run is suspended and logged. Its file stays until other runs cover all its heights, its intact pages answer for pruned blocks, and it
resumes once the failed page reads again.

**Options.** Retries alone would still delete a large file for one bad page.

**Cost.** A damaged file can stay on disk indefinitely.

**Test.** `senders::run_of_pruned_blocks_survives_read_errors`.
