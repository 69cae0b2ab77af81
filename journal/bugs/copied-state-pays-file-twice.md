# A rewritten file is paid twice on a copy of the state file

Found by a model that tested release 0.5.0 on real processes. **It is fixed on production networks, unless a copy runs release 0.5.0.**

## How it showed

One machine submitted a row as `INV-0`. Before the next block, another submitted it as `0`, on a backup of the state file. Both were paid.

## Cause

A file's check sees the log and its own state file. Another copy's transfers in flight are in neither.

## First fix

A state file knows that it is a backup if it is in rollback mode and names a network, as after the documented `VACUUM INTO`. Until it has sent a row, each file that passes its check waits for the end of the slot, and is checked again.
Every transfer that the original had sent is then ordered or expired. A rebuilt state file on a production network does the same, and so does a copy, which has another inode or creation time than the one that it stores. On a development network neither does, because the fault runs make one every few seconds.

Two copies were missed at first. `cp` over the original keeps the inode, and is now recognized by the stamp in its header, which the lock file no longer lists. A file of an earlier release stores no inode, so every converted file waits once.
The lock file's change time would also show a whole directory that is written back in place, but a `chown` at each start of a container would then delay every file.

## Markers

That left two state files that both send files, and a snapshot of the disk. The network removes only a repeated id. A row's id must depend on its reference alone, to meet a gateway's payment of it, so it cannot also meet a rewriting.

No fix exists that sends only the rows. Let each of two copies have a file with one row. Until a transfer is ordered, each sees what it would see if it ran alone, and alone it must send its row after some wait.
Start them so that those waits end together. Both transfers are then valid, and have different ids, so validators can order both.
So each chunk is now recorded, then a marker is ordered, and only then are its rows sent. A marker's id depends on the slot and on a counter in the state file, and its memo is a stored nonce.
Two state files need the same next id. The loser waits for the next slot, and its rule then sees the winner's rows. A rerun resends the markers that lack a receipt, so neither a kill nor a second process makes a state file wait for itself.

| Rejected option (reasoned) | Why |
|---|---|
| One marker for each slot or each run | A snapshot from after it has the nonce, but not the later rows. |
| A marker with the file's digest, and a second one at its end | It needs no state, but an edited rerun of an interrupted file would wait for a slot on its own state file. |
| Markers on development networks too | The fault runs replace a state file every few seconds, and each would wait for minutes. |
| A marker only from copies | The original notices it only in the next slot, so each of a copy's files would wait that long, and a snapshot does not know what it is. |
| Each state file sends files only in its own slots | The copies cannot agree on those without a transfer, and every file would wait for minutes. |
| Send one row first, and check again | It still pays that row twice, and pays a part of a file that is then refused. |

## What remains

A development network has no markers, and release 0.5.0 sends none. By the argument above, nothing stops such a copy.

## Cost

The first file on a backup, or on a moved or converted state file, waits for up to one slot, also with `--dry-run`.
Ledgers get a transfer of 0 `XXX` for each chunk of 4,096 rows. A chunk takes two more commits and one more block, and the chunks that start beside a slot's first marker two blocks. A second state file waits for up to one slot.

## Test

`backup_sends_no_rewriting_of_a_row_that_its_original_has_in_flight`, `copy_of_a_closed_file_counts_as_a_backup_on_a_production_network`, `two_state_files_that_send_together_pay_no_rewriting`, `only_another_state_file_waits_for_the_slot_of_a_marker`, and the expected failure `known_issue_two_state_files_without_markers_pay_no_rewriting`.
