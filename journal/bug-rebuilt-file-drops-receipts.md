# A gateway's rebuilt state file lacked the receipts

Found by a model that tested a bank's daily use. Release 0.3.0 has it too.
A lost state file was rebuilt with `reconcile --adopt-state`. Once the blocks were pruned, the gateway answered each earlier reference with `receipt_unavailable`.

## Cause

Only a gateway marks a file as one that [stores receipts](bug-gateway-receipt-lost.md). The new file lacked the mark, and a gateway reads no block below the cursor.

## Fix

An empty file that is adopted stores receipts until it first reaches the end of the log, whichever commands read the log or archives into it. A gateway's own setting replaces that.

## Options

| Option | Verdict |
|---|---|
| Mark an adopted file permanently | Every later row of `submit --file` would take eight times the space. |
| Let the gateway fetch the missing receipts | Those from archives are gone by then. |

## Cost

A rebuild takes about 1 KB for each earlier payment, also for a key without a gateway. A backup from before the gateway's first start has no mark either, so the gateway must be the first to use it.

## Test

`rebuilt_file_stores_the_receipts_of_the_earlier_payments`. `known_issue_backup_from_before_the_first_gateway_stores_its_receipts` is expected to fail.
