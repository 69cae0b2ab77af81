# After a token error, `submit --file` reported none of the rows that it had paid

Found by a model that tested the fixes for keys in an HSM on real processes.

## How it showed

One signature failed. The command printed only that error, although 1,240 of 4,000 rows were in the log.

## Cause

Groups are [sent as they are signed](hsm-batch-is-never-paid.md), and the error of a later group dropped their results.

## Fix

The unsigned orders become unknown, and the run awaits the others. Any other error of a chunk says that some rows may be paid.

## Test

`transfers_are_sent_before_the_whole_batch_is_signed` in `crates/morrow/tests/node/payments/slow_signer.rs`.
