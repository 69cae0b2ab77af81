# Leads about archives, recovery and keys

Models noted these while they read or tested releases 0.5.0 and 0.5.1. Each linked fault was shown by a test that failed before its fix, unless the row says otherwise.

## Real, and fixed

| Lead | Result |
|---|---|
| Uploads and restores do not check a handover's links. | [Fixed](bugs/archive-file-supplies-incomplete-handover.md) |
| An unreadable `damage` object fails every poll. | [Fixed](bugs/unreadable-damage-record-stops-pruning.md) |
| The loss of `votes.log` and `epochs.log` abandons current blocks. | [Fixed](bugs/lost-logs-abandon-current-blocks.md), except for an observer that began after the generation |
| Members without an archive cannot approve. | [Fixed](bugs/members-without-archives-cannot-approve.md) |
| An altered object passes `approve`. | [Fixed](bugs/altered-object-passes-approval.md) |
| `kept_segments` is unchecked without a kept block. | [Fixed](bugs/empty-generation-accepts-segments.md) |
| A removed member's backup keeps its share. | [Fixed](bugs/removed-member-backup-keeps-share.md) |
| A hung backup blocks changes. | [Fixed](bugs/stalled-backup-blocks-parameter-change.md) |
| Each retry of a card stores new secrets. | [Fixed](bugs/card-retries-store-new-secrets.md) |
| A failed read deletes other documents. | [Fixed](bugs/failed-read-deletes-documents.md) |
| Proofs are verified in two ways. | [Fixed](bugs/earlier-generation-proof-is-not-recovered.md) |
| `archive stream` chooses a damaged object. | [Fixed](bugs/stream-stops-at-superseded-object.md) |
| A refusal's next height ignores the archive. | [Fixed](bugs/next-height-skips-archived-blocks.md) |
| `prepare` restores only the latest handovers. | [Fixed](bugs/restore-omits-earlier-handovers.md) |
| An archive with a withdrawn tail cannot be imported. | [Fixed](bugs/import-refuses-archive-with-withdrawn-tail.md) |
| A validator that lags beyond the retention period stalls. | [Fixed](bugs/lagging-beyond-retention-stalls.md) |
| A cut in `dkg card` leaves no `origin`. | [Fixed](bugs/interrupted-card-lacks-origin.md). Its test was not run without the fix. |
| A restored data directory with `documents/` stays readable by all. | That name no longer marks the directory as shared. |
| `propose --allow-history-loss` needs `--remove`, although an error recommends it without. | It no longer does. |
| After a restart, a validator said `pruned` for archived blocks. | [Fixed](bugs/unmounted-archive-answers-pruned.md) |
| A full volume, an unpruned observer or a slow clock fills an empty store. | [Fixed](bugs/step-one-defeats-empty-archive-check.md) |
| Read errors at a start set the sender index aside for good. | [Fixed](bugs/read-errors-drop-sender-index.md) |
| An interrupted export leaves a temporary file. | [Fixed](bugs/interrupted-export-leaves-file.md) |
| A joiner logged an error of its backup. | [Fixed](bugs/joiner-logs-backup-error.md) |
| With an archive, a start without free inodes prunes nothing. A start needs the store below 256 MiB, even with a lower `disk_stop_mib`. | It now uploads in both cases, and needs the store only below its own threshold. See `start_without_free_inodes_uploads_if_it_can_and_needs_no_store`. A full quota still relies on the reserve. |
| A slow store times out on one large object for good. | [Fixed](bugs/slow-store-fails-large-objects.md) |
| The frames after a damaged one are not restored. | [Fixed](bugs/damaged-frame-hides-later-blocks.md) |
| The erasure skips recent temporary copies. | [Fixed](bugs/recent-temporary-secret-survives.md) |
| `HTTP_PROXY` gets the requests for a loopback store. | [Fixed](bugs/proxy-gets-loopback-uploads.md) |

## Corrected texts, without a test

| Lead | Result |
|---|---|
| A short failure to unseal advises deleting a pending share. | The message now says to repeat the command first. |
| A generation silently cancels a scheduled change. | It must, because the change names its parent epoch. `recover install` and the manual now say so. |
| The documented `tar` truncates the previous backup, and neither it nor the sealing example syncs. | Both examples now sync, and the backup replaces the earlier one only when it is complete. |
| Object Lock needs a checksum header, and a write-once store refuses a new `coverage`. | The library's source takes `AWS_CHECKSUM_ALGORITHM`, and the manual now names both needs. No such bucket was tried. |
| The unit passes no `AWS_*` variables, they are read once, and a machine without CA certificates cannot start. | The manual now says so. |

## Refuted, or intended

| Lead | Evidence |
|---|---|
| `archive receipt` derives `absent` from unverified lane indexes. | `ArchiveReader` compares them with the header, whose certificate is then verified. See `altered_lane_indexes_prove_no_absence`. |
| A joiner is not whole beside a member that stalls downloads. | By reading: that member may have the blocks, and a timeout does not show that it has pruned them. The joiner votes and is in service meanwhile. `history_that_only_a_stopped_peer_holds_stays_missing_until_it_returns` requires this. |
| An approval is lost in a power cut, with its unsynced proposal. | `strace` of a validator that had only fetched the proposal showed its sync, that of the approval, the rename and the directory's sync, during `approve`. No power was cut. |
| `member-records/` fills a small key volume. | By reading: a record has at most 32 KiB, so 150 members take under 5 MB. The manual now says so. |
| SIGTERM exits with 1 while votes are withheld. | By reading: the vote log's thread cannot finish, so the stop times out as with a stalled disk. No vote has left. |
| A start does not notice a truncated older segment. | By reading: every read is checksummed, so no answer is wrong. The same truncation just after a start goes unnoticed for longer. |

## Not tried

