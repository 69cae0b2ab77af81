# A rewritten file is paid twice on a copy of the state file

Found by a model that tested release 0.5.0 on real processes. **It is fixed for a backup's first file, and otherwise open.**

## How it showed

One machine submitted a row as `INV-0`. Before the next block, another submitted it as `0`, on a backup of the state file. Both were paid.

## Cause

A file's check sees the log and its own state file. Another copy's transfers in flight are in neither.

## Fix

A state file knows that it is a backup if it is in rollback mode and names a network, as after the documented `VACUUM INTO`. Until it has sent a row, each file that passes its check waits for the end of the slot, and is checked again.
Every transfer that the original had sent is then ordered or expired. A rebuilt state file on a production network does the same, and so does a copy, which has another inode or creation time than the one that it stores. On a development network neither does, because the fault runs make one every few seconds.

Two copies were missed at first. `cp` over the original keeps the inode, and is now recognized by the stamp in its header, which the lock file no longer lists. A file of an earlier release stores no inode, so every converted file waits once.
The lock file's change time would also show a whole directory that is written back in place, but a `chown` at each start of a container would then delay every file.

## What remains

Two state files that both send files, or a snapshot of the disk. The network removes only a repeated id. A row's id must depend on its reference alone, to meet a gateway's payment of it, so it cannot also meet a rewriting.

No fix exists that sends only the rows. Let each of two copies have a file with one row. Until a transfer is ordered, each sees what it would see if it ran alone, and alone it must send its row after some wait.
Start them so that those waits end together. Both transfers are then valid, and have different ids, so validators can order both.
**A marker before each file is a fix that is left to try,** at the price that ledgers get a transfer that is no payment with every file:

| Option (reasoned, not built) | Verdict |
|---|---|
| A marker transfer before each file | Every ledger would see a transfer that no row has, and a copy of release 0.5.0 would not take part. |
| A marker only from copies | The original notices it only in the next slot, so each of a copy's files would wait that long, and a snapshot does not know what it is. |
| Each state file sends files only in its own slots | The copies cannot agree on those without a transfer, and every file would wait for minutes. |
| Send one row first, and check again | It still pays that row twice, and pays a part of a file that is then refused. |

## Cost

The first file on a backup, or on a moved or converted state file, waits for up to one slot, also with `--dry-run`.

## Test

`backup_sends_no_rewriting_of_a_row_that_its_original_has_in_flight`, `copy_of_a_closed_file_counts_as_a_backup_on_a_production_network`, and the expected failure `known_issue_two_state_files_that_send_together_pay_no_rewriting`.
