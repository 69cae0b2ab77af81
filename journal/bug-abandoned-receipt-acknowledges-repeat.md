# An abandoned receipt acknowledged the repeat of a lost transfer

Found by a model that tested the clients and the gateway.

## How it showed

A recovery lost a transfer, and the bank submitted it again. A hostile validator answered with the abandoned receipt, and `submit`, the gateway and the Python client acknowledged it.
`morrow receipt` also accepted that receipt from an honest validator that was cut off.

## Cause

Only followers checked the branch of a certified block.

## Fix

Both clients apply the [check of listed receipts](bug-abandoned-receipt-hides-listed-payment.md) to submissions and lookups. A disputed receipt makes the result unknown. A lookup in Rust asks the other nodes instead.

## Options

| Option | Verdict |
|---|---|
| Refuse a receipt below the state file's cursor | It covers only references. |
| Resend a submission elsewhere | It would pay sooner, but the submitter does no IO, and would need a state for receipts that await a survey. |
| Refuse every old receipt while the survey has no result | A client that reaches one node of a halted network would get no receipt, although no recovery has occurred. The last known recoveries decide instead. |

## Cost

While the preferred node replays the receipt, the transfer stays unknown until its id expires, or until another node is preferred.
A client that lists one node, or whose survey has never had a result, still accepts an abandoned receipt.

## Test

`abandoned_receipt_acknowledges_no_submission`, `abandoned_receipt_is_not_found`, and in Python `test_only_receipts_of_the_current_branch_are_accepted`.
