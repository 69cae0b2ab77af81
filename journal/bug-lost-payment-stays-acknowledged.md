# A lost payment stays acknowledged until `reconcile`

Found by a model that tested the fixes of payments and clients on real processes. **This bug is open.**
After all validators were restored from earlier backups, a repeated `submit` reported a payment that the log no longer had.

## Cause

A repeat needs no validator, so it does not compare the state file with the log. The recovery procedure requires `reconcile`, which does.

## State

Nothing was tried yet. Always comparing would make a repeat fail while the network is unreachable.

## Test

`known_issue_lost_payment_stays_acknowledged_until_reconcile` in `morrow` is expected to fail.
