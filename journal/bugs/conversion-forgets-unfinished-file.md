# A file that release 0.4.1 left unfinished was paid twice after the upgrade

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The run was killed, a spreadsheet rewrote every reference, and the rerun had the saved file's time. All 2,000 rows were paid again, although each release alone refuses that rerun.

## Cause

The conversion dropped the old similarity keys, and marked no file as unfinished.

## Fix

In formats 1 to 5, the open attempts and the payments of their slots become one unfinished file. A complete rerun or `reconcile --abandon-file` clears it.

## Cost

Those formats do not tell a file's attempts from a gateway's. After a gateway's unknown result, a later file with an equal row therefore needs `--abandon-file` once.

## Limit

A run that was killed with no attempt open, or whose attempts the old release has since resolved, leaves no trace.

## Test

`converted_attempt_and_the_payments_of_its_slot_are_an_unfinished_file`.
