# Step 1 of a recovery filled an empty store, so `prepare` accepted it

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** The S3 server had restarted without its volume, or the URL had a typo. The validators uploaded their backups, and the generation withdrew a receipt that the real store had.

**Cause.** `prepare` refuses only a store without objects, and the manual runs the validators first.

**Fix.** A validator that starts without a current vote log, and an observer that has pruned, write nothing to an empty store until they have a block that is later than their start. In a disaster no such block comes, so the store stays empty.
`prepare` now also refuses an empty store beside a backup that has pruned nothing.

**Rejected.** Requiring the pruned heights in the store. Step 1 can fetch them from a peer, an unpruned backup has none, and every joiner's archive lacks some.

**Cost.** On a halted network, such a node cannot begin a new archive. `morrow archive upload` can.

**Three gaps,** which a model then found by reading:

| Gap | Fix |
|---|---|
| A clock far behind made an old block look new. | A validator also needs the answers of a quorum with intact votes, and an observer a source that has them. |
| An observer that had pruned nothing uploaded at once, and a validator may read its archive with `signer`. | It waits for such a source too, but not for a new block: it must upload and prune while it fetches years of history. |
| A start on a full volume uploaded regardless. | It refuses an empty store if `archived-heights` shows earlier uploads. A first archive can still free a full disk. |

**Not covered.** An outdated copy of a store is not empty, and cannot be told from the current one.

**Tests.** `empty_store_stays_empty_until_the_log_has_a_new_block`, `run_on_a_backup_does_not_fill_an_empty_store_before_prepare`, `slow_clock_and_unpruned_observer_fill_no_empty_store_before_prepare` and `start_beside_an_empty_store_denies_no_archived_block_and_begins_no_archive`.
