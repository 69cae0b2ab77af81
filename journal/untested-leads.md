# Leads from the fixes of 0.4.0

Models noted these while they wrote or tested the fixes. Each comes from reading the code or was seen without a known cause, and none is proven.

| Area | Suspicion |
|---|---|
| Payments | `find_other_notation` takes a converted entry without a fingerprint as proof that its notation is in use. |
| Clients | An empty last page of a listing is not confirmed. The payer's `is_recent` uses the timing of genesis. |
| Recovery | With seven validators, a wiped one may take an abandoned handover from a stale one. `reconfigure recover` has not run after a change of members. Once, after more than f wipes, a validator was ready while one block behind. |
| Storage | An outdated copy of a closed history segment may escape `FileCheck`. An export without a range during a backfill may succeed with part of the blocks. A batch that is found damaged in `start_segment` records no loss. |
| Sender index | A lasting error in `load_runs` stops retention. At a start, `find_first_unindexed` trusts files by their names. The gate for wipes ignores expired blocks that are not yet indexed. The transfer has run only with four honest validators. |
| Members | With split clocks, a change may remove a validator whose time the others depend on. A `key_file` that links to the current share may erase it. |
| API | A plain grpcio client with 600 queued, cancelled calls on a small connection outlived its deadlines after the request to reconnect. Morrow's Python client did not. Small connections also got three `PROTOCOL_ERROR`s. |
| Services | `observe` dies of SIGTERM while it opens its data. The memory of 16,384 unauthenticated gateway connections is not measured. |
