# A gateway's rebuilt state file lacked the receipts

Found by a model that tested a bank's daily use. Release 0.3.0 has it too.
A lost state file was rebuilt with `reconcile --adopt-state`. Once the blocks were pruned, the gateway answered each earlier reference with `receipt_unavailable`.

## Cause

Only a gateway marks a file as one that [stores receipts](gateway-receipt-lost.md). The new file lacked the mark, and a gateway reads no block below the cursor.

## Fix

Every command stores the receipt of a transfer in the log or an archive whose id the file lacks. Another copy has paid it, which may have been a gateway's.
That also covers a backup from before the gateway's first start. A gateway with `--no-stored-receipts` disables it for its file.

## Options

| Option | Verdict |
|---|---|
| Mark an adopted file permanently | Every later row of `submit --file` would take eight times the space. |
| Mark an adopted file until it reaches the end of the log | The first fix. It missed the restored backup, which is not adopted. |
| Let the gateway fetch the missing receipts | Those from archives are gone by then. |

## Cost

Each payment of another copy takes about 1 KB, also for a key without a gateway. An attempt that a backup already holds counts as the file's own, so it gets no receipt unless a gateway has marked the file.

## Test

`rebuilt_file_stores_the_receipts_of_the_earlier_payments` and `backup_from_before_the_first_gateway_stores_its_receipts`.
