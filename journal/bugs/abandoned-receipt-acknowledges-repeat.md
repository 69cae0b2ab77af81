# An abandoned receipt acknowledged a repeated payment

Found by a model that tested clients and connectors.

## How it showed

A recovery lost a payment. The bank rebuilt its state file and submitted the payment again. A hostile validator answered with the abandoned receipt, so `submit`, the gateway and the Python client acknowledged a payment that the log lacked.
An honest validator that was cut off made `morrow receipt` and Python's `get_receipt` find the lost transfer.

## Cause

Submissions and lookups accepted any certified receipt.

## Fix

Both use the [check of listed receipts](abandoned-receipt-hides-listed-payment.md), which also has the options, the cost and the remaining assumptions.
Each source has its own queue of receipts to check, so heartbeats, new receipts and other sources do not wait. An abandoned receipt suspends its source, and an unconfirmed one is retried like `busy`.

## Options

The first fix checked a submission's receipt after the submission had ended, and turned a disputed one into `unknown`. A hostile preferred node could thus hold a transfer until its id expired.
That fix also accepted an old receipt if the survey had no result, which kept a halted network's last survivor usable, but let a cut-off node acknowledge a lost payment.

A rule in the state file, to refuse a receipt below its cursor, would have covered only references. A check inside the stream's read loop would have delayed heartbeats, so that an honest validator would look silent.

## Test

`submission_leaves_a_source_of_an_abandoned_receipt`, `lookup_finds_only_the_receipt_that_a_recovery_has_kept` and `old_receipt_needs_a_survey_unless_one_node_is_listed`, in `crates/morrow-client/tests/client/branches.rs` and `python/tests/test_branches.py`.
