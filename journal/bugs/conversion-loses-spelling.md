# A converted file lost the spelling of a payment

## How it showed

A model that tested payments and the gateway found it. A gateway of release 0.2.0 had read a payment that 0.3.0 made for `aB3x`. After its upgrade, it
answered `Ab3X` with that receipt.

## Cause

Format 3 does not store the transfer, whose signature shows the spelling. The second reading of the log skipped every entry whose position and digest
were already right.

## Fix

`settle_transfer` now also completes an entry whose spelling is unproven, and removes a name that the signature contradicts. The conversions of
formats 3 and 4 do the same from stored receipts, after verifying the signature.

## Options

Reading the log again for a file of format 4 would stop each key whose blocks are pruned. Without a stored receipt, `reconcile --archive` corrects
such an entry. An unnamed one is refused until then.

## Cost

Up to three signatures for each converted entry.

## Test

`log_or_stored_receipt_restores_the_spelling_that_format_3_lost`. It fails with the fix switched off.
