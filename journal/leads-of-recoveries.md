# Leads about recoveries and key files

A model that tested release 0.5.1 found these by reading the code.

| Lead | Result | Test |
|---|---|---|
| Without `[archive]`, which `prepare` advised for an unreadable store, the validator prunes blocks that were never uploaded | Real by the code, not run: only that table makes retention wait. The advice now names a copy of the configuration, for the command alone, which applies no retention. | `run_on_a_backup_does_not_fill_an_empty_store_before_prepare` follows it |
| `validator --check` does not load `archive.key` | Real and fixed. It loads an existing key, and creates none. | `new_archive_key_is_backed_up_and_checked` |
| A joiner's automatic backup precedes its `archive.key` | Real for every new archive, and fixed. A key that [the last backup lacked](bugs/new-archive-key-overwrites-backup.md) makes `backup_command` run. | The same |
| A failed write of `member-records/` waits for the next record | Real and fixed. It is repeated, within a minute. | `failed_write_of_a_record_copy_is_repeated` |
| A failed write of `group-keys-*` waits for the next key or start | Real and fixed. It is repeated every 2 s. | `failed_write_of_the_group_keys_is_repeated` |
| `archive export` omits the last blocks after a read error | Real by the code, and fixed with [the other read errors](bugs/read-error-hides-last-blocks.md). | `highest_blocks_that_a_start_could_not_read_return_at_the_next` covers its reader |
| The manual's `tar` of the keys fails while `vote-serial` changes | Not reproduced: 0 of 1,296 runs failed beside an idle validator. It was not run under load. A failure would be reported, and keeps the previous backup. | None |

## Later leads

| Lead | Result | Test |
|---|---|---|
| Unordered batches that a start could not read understate the voted height | [Real and fixed](bugs/lost-batch-understates-voted-height.md) | `report_covers_a_finalized_block_whose_batch_a_start_could_not_read` |
| In a move without a flag after an earlier recovery, a finalization may lack witnesses | Obsolete, by reading. [Generations](generations.md) removed the witnesses, and a moved validator no longer resumes a log. | None |
| A joiner with a share of an abandoned change is refused `step` in a later epoch | Not reproduced. Under the same id it joins. Under another id, `finish` refuses and names the remedy, which works. | `joiner_with_a_share_of_an_abandoned_change_joins_a_later_epoch`, `joiner_with_a_share_of_an_abandoned_change_joins_under_another_id` |
| `restore_proposal` fails for a member with a proposal of its own | True, and harmless. If every ready member has replaced the change before its package, it does not activate. After the package, the copies in the key directories serve a skipped member. | `skipped_member_gets_its_share_although_every_other_has_proposed_another_change` |

Two tests of changes of members are ignored for their CPU time, and each was started once for release 0.5.1. `approval_of_another_transcript_is_not_an_answer_with_150_members` passed in 100 s.
`key_is_neither_lost_nor_disclosed_in_20000_seeds` was stopped without a result after 2 h 13 min of CPU time. It had printed no failure.

## Leads about keys, votes and clocks

These results come from reading the code. None was run.

| Lead | Result |
|---|---|
| A missing `id-directory` link falls back to the older records of the key directory | True. It hides only a restore of the data at the same time, so both directories have gone back, which counts toward f. A dangling link [makes the start wait](bugs/dangling-id-link-ends-service.md), and an empty mount point counts as lost state. |
| The vote serial does not cover `CandidateHeld` | True. The restored validator may close a rank that it has confirmed, which can split the honest votes of that view. It still casts one notarize vote, so two blocks cannot be notarized. |
| The vote serial does not cover stored votes | True, and they cannot conflict, because the finalized chain determines them. A snapshot that passes is newer than the last consensus vote, and loses that block's data like a damaged disk. |
| `recover rehearse` runs with production keys | True. It needs the stopped directories of a quorum on one machine, whose owner could run each step too. A refusal would also exclude a test network from a real ceremony. |
| A generation ignores `max_outage_seconds` | True, and intended. Each approver compares the time of the resumption with its own clock, and its admin signs it. |
| `approve` accepts false timestamps in a copy of the sender index | Not examined further. It is within the listed assumption that one installed copy is true. |
| `reconfigure seal` does not run `backup_command` again | True: the backup's record lists paths, which sealing keeps. Nothing is lost, and the manual says that sealing erases no earlier plaintext copy. |
| A recovery from backups logs that a card "is forged or its secret is lost" | Seen by a tester, and not reproduced. `Ceremony::open` says so for any approved change whose card the key files lack, which restored documents can contain. |
| For a log from 0.2.0, wiped members outvoted the only report with `kept_segments` | Seen by a tester, and not examined. |
| Forged blocks may poison the sender index | Not examined. The two known ways in which a validator stored such blocks [are](bugs/upward-fetch-stores-forged-block.md) [fixed](bugs/backfill-below-gap-stores-forged-blocks.md). |
