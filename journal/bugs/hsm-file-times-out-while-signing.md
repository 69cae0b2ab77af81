# With an HSM, a large file failed on a healthy network

Found by a model that tested keys in an HSM on real processes.

## How it showed

At 800 signatures a second, a file of 70,000 rows reported none as acknowledged and blamed the validators. The log had 59,066.

## Cause

Twenty chunks share the token, and each one's timeout ran while it waited for its signatures.

## Fix

The time of an external signer no longer counts toward the timeout. Each signature has [its own](stalled-token-ignores-timeout.md), and transfers are [sent as they are signed](hsm-batch-is-never-paid.md).

## Test

`signing_time_does_not_count_toward_the_timeout` in `crates/morrow/tests/node/payments/slow_signer.rs`.
