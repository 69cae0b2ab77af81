# Slow validators hold transfers without an outcome

Found by a model that tested networks of 31 to 150 validators, on 0.3.0. **This bug is open.**
With 31 validators on two cores at 1.5 times the data budget, half of the transfers had no outcome 12 s after the load.

## Cause

The base windows of the lanes never shrink, and together hold over 20 s of work for such machines. Uneven blocks also switched shedding off.

## State

The [second cause](bug-overload-test-fails-under-load.md) is fixed. Nothing was tried yet for the first: an owner would have to refuse by the age of its unordered batches. A simulation with links far below the budget shows the same queue, with receipts after up to 97 s.

## Test

`known_issue_slow_validators_hold_transfers_without_an_outcome` in `morrow-sim` is expected to fail.
