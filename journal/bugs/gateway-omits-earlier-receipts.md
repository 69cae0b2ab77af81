# A gateway never stored the receipts of files that were paid before its first start

Found by a model that tested release 0.5.0 on real processes.

## How it showed

After pruning, a repeat of a file's reference got 503 `receipt_unavailable`, although every validator had the block when the gateway started.

## Cause

The setting to store receipts applied only to later reads of the log.

## Fix

When it is turned on, or a state file is converted, the existing rows are marked. A gateway fetches their missing receipts in the background, stores its progress, and logs how many are pruned.

## Test

`first_gateway_stores_the_receipts_of_earlier_files`.
