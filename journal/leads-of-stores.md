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
| `archive upload` leaves out a handover that another of its files has. | It now reads the handovers of all files first. See `upload_takes_a_missing_handover_from_another_file`. |
| A repeated `finish` does not sync the share of a killed run. | It now does. See `repeated_finish_syncs_the_share_of_a_killed_run`. |
| SIGHUP ends an observer while it reads its genesis file. | The signal now waits for the handler. See `reload_signal_during_the_read_of_the_genesis_file_ends_no_observer`. |
| The [repair of a retired key's blocks](bugs/archive-repair-stores-forged-blocks.md) passed the limit of 256 covered ranges. | It no longer does. See `hash_chain_adds_no_range_beyond_the_limit_of_the_coverage`. |

## Corrected texts, without a test

| Lead | Result |
|---|---|
| A short failure to unseal advises deleting a pending share. | The message now says to repeat the command first. |
| A generation silently cancels a scheduled change. | It must, because the change names its parent epoch. `recover install` and the manual now say so. |
| The documented `tar` truncates the previous backup, and neither it nor the sealing example syncs. | Both examples now sync, and the backup replaces the earlier one only when it is complete. |
| Object Lock needs a checksum header, and a write-once store refuses a new `coverage`. | The library's source takes `AWS_CHECKSUM_ALGORITHM`, and the manual now names both needs. No such bucket was tried. |
| The unit passes no `AWS_*` variables, they are read once, and a machine without CA certificates cannot start. | The manual now says so. |
| A sink's database of 0.5.0 never gets the index on `withdrawn_transfers (id)`. | By reading, no result depends on it, but each commit can scan that table. The sink's role may not own it, so the changelog has the statement. |

## Refuted, or intended

| Lead | Evidence |
|---|---|
| `archive receipt` derives `absent` from unverified lane indexes. | `ArchiveReader` compares them with the header, whose certificate is then verified. See `altered_lane_indexes_prove_no_absence`. |
| A joiner is not whole beside a member that stalls downloads. | By reading: that member may have the blocks, and a timeout does not show that it has pruned them. The joiner votes and is in service meanwhile. `history_that_only_a_stopped_peer_holds_stays_missing_until_it_returns` requires this. |
| An approval is lost in a power cut, with its unsynced proposal. | `strace` of a validator that had only fetched the proposal showed its sync, that of the approval, the rename and the directory's sync, during `approve`. No power was cut. |
| `member-records/` fills a small key volume. | By reading: a record has at most 32 KiB, so 150 members take under 5 MB. The manual now says so. |
| SIGTERM exits with 1 while votes are withheld. | By reading: the vote log's thread cannot finish, so the stop times out as with a stalled disk. No vote has left. |
| A start does not notice a truncated older segment. | By reading: every read is checksummed, so no answer is wrong. The same truncation just after a start goes unnoticed for longer. `start_reads_only_recent_segments_but_finds_a_missing_old_one` shows that the first background check finds it. |
| A checker once saw a false `/safez` as a recovering validator became whole. | Not reproduced. Four loaded validators were wiped 24 times, and the wiped one was frozen at a peer's first 200. Its disk always had every block from before the wipe. Its `morrow_whole` was 0 in 7 samples just before that answer, and in 1 just after it, so a checker that compares two endpoints can report this. The original record is lost. |
| A write to a directory that has timed out can later replace a newer catalog. | By reading, that is a rollback of one record, which gives no wrong answer and is repaired. See `rollback_of_the_whole_store_is_repaired`. |
| Reruns of `save_group_keys` and of an erasure skip the directory's sync. | By reading, a power cut then only repeats that work: peers prove the keys again, and the next start erases the secret again. |
| A directory of an earlier release has no reserve for a start on a full volume. | Intended: it deletes no unindexed block, and prunes once 1% is freed. See `unindexed_directory_without_a_reserve_is_pruned_once_one_percent_is_freed`. |
| Objects in a directory have mode 0644. | By reading, the unit's `UMask` and the manual's mode 700 for the directory keep them private. Nothing checks that mode. |
| Banks with the same `file` path count as one copy. | Intended, because that path may be one shared volume. It can only make `/safez` fail. |
| A validator is whole although only the end of a range that a quorum lacks is archived. | [Intended](bugs/restored-gap-fails-safez.md). The rest counts in `morrow_peer_pruned_blocks`, is still requested, and is no copy for `/safez`. |
| A hostile peer's isolated blocks use up the repair's 256 ranges. | By reading, it needs true blocks, and honest holders then fill the gaps between them. If no honest peer has those, the archive also misses the one gap in which their history begins. `morrow_archive_missing_blocks` counts it, and `archive upload` fills it only from its start. |

## Not tried

- A real bucket, hostile peers in a repair or in the transfer of the sender index, and a `file` archive that a move leaves behind.
