# A file that was truncated inside its last account debited another one

Found by a model that tested release 0.5.0 on real processes.

## How it showed

`customer-1234` was cut to `customer-12`, and that account paid, because the control totals were right.

## Cause

With totals, a missing last line break was accepted unless the last column was `reference` or `memo`. That list had not grown with the column `account`.

## Fix

The rule lists the columns whose truncation is detected instead: receiver, currency and the amounts.

## Test

`ambiguous_or_truncated_account_refuses_the_file` in `crates/morrow/tests/node/payments/accounts.rs`.
