# A converted state file is refused after a transfer with `--id`

Found by a model that tested the fixes of the clients on real processes.
Such a transfer has no entry in a file of 0.3.0. Once it is pruned, a range that should be idle holds a transfer, and the file pays nothing new. **This bug is open.**

[`bug-lost-payment-stays-acknowledged.md`](bug-lost-payment-stays-acknowledged.md) describes the mechanism and what was changed.

## Test

`known_issue_converted_file_pays_after_a_pruned_transfer_with_an_explicit_id` is expected to fail.
