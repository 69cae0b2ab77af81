# A quoted account after a space paid from another account

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The row `INV-1, RECEIVER, 1250, EUR, "alice"` was paid, but not by the account `alice`.

## Cause

After a space, the CSV parser keeps quotes as text. `"alice"` with its quotes is a valid name, from which another key is derived. A memo got its quotes in the same way.

## Fix

The reader of all tables refuses a value whose opening quote follows white space, or the `=` that spreadsheets use to keep leading zeros.

## Options

Removing the quotes would change the contents of a row that an earlier release has paid, and would not repair a comma inside them.

## Test

`ambiguous_or_truncated_account_refuses_the_file` in `crates/morrow/tests/node/payments/accounts.rs`.
