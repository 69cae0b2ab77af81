# A converted state file was refused after a transfer with `--id`

Found by a model that tested the fixes of the clients on real processes.

## How it showed

Such a transfer has no entry in a file of 0.3.0. Once it was pruned, a range that should be idle held a transfer, and the file paid nothing new.

## Cause

The sender index cannot tell that transfer from another copy's payment at a [reused height](cursor-above-lost-blocks-pays-twice.md).

## Fix

Validators now keep the timestamps of pruned blocks. If f + 1 members confirm that of the file's last block, the log is the one that the file has read, and the index is not needed.

## Options

Trusting every converted file that has seen an unknown id would pay twice after a recovery under 0.3.0. The certified time of the last outage narrows that, but 0.3.0 recorded no outage of under 150 s.

## Cost

If 0.3.0 has already deleted that block's index file, nothing tells the two cases apart. Such a file needs `reconcile --skip-pruned` or `--archive` once.

## Test

`converted_file_pays_after_a_pruned_transfer_with_an_explicit_id`, and `retention_removes_whole_index_files` for the timestamps.

## A regression

Generations removed the comparison of the cursor's timestamp, and this test was changed to expect the refusal. The same comparison also notices a lost payment in a file that lacks
its last transfer's timestamp. Both are restored, the second as `undeclared_loss_is_noticed_without_the_timestamp_of_the_last_transfer`.
