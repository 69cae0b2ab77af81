# Step 1 of a recovery filled an empty store, so `prepare` accepted it

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** The S3 server had restarted without its volume, or the URL had a typo. The validators uploaded their backups, and the generation withdrew a receipt that the real store had.

**Cause.** `prepare` refuses only a store without objects, and the manual runs the validators first.

**Fix.** A validator that starts without a current vote log, and an observer that has pruned, write nothing to an empty store until they have a block that is later than their start. In a disaster no such block comes, so the store stays empty.
`prepare` now also refuses an empty store beside a backup that has pruned nothing.

**Rejected.** Requiring the pruned heights in the store. Step 1 can fetch them from a peer, an unpruned backup has none, and every joiner's archive lacks some.

**Cost.** On a halted network, such a node cannot begin a new archive. `morrow archive upload` can.

**Not covered.** A start on a full volume uploads regardless, because it could not prune otherwise. So does an observer that has pruned nothing, whose archive a validator may read with `signer`. An outdated copy of a store is not empty, and cannot be told from the current one.

**Tests.** `empty_store_stays_empty_until_the_log_has_a_new_block` and `run_on_a_backup_does_not_fill_an_empty_store_before_prepare`.
