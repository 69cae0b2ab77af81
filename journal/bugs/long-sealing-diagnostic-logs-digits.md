# A long error line of a sealing command left half of a share in the log

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A line of over 4,000 bytes had the share across that boundary, and 31 of its digits were logged.

## Cause

Each piece of a line was redacted by itself, and a run of under 32 digits is kept.

## Fix

A run of digits that touches a cut is redacted, whatever its length.

## Test

`sealing_error_has_no_digit_of_a_secret_that_crosses_the_length_limit` in `crates/morrow-node/src/keyring/tests.rs`.
