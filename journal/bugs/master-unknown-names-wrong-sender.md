# `submit` printed the wrong sender for a master key

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A payment ended as `unknown`, and was ordered later. `morrow receipt` with the printed sender and id said that it would never be in the log.

## Cause

Every result but a paid one named the key of the state file. That is not the sender for an account of a master key, or for a predecessor's attempt.

## Fix

`Payer::find_sender` returns the key that belongs to the id of a result. The rows of a file also name their `account`.

## Options

A further field in `PaymentStatus::Unknown` would break the programs that match it.

## Test

`unknown_result_names_the_key_of_its_account` in `crates/morrow/tests/node/payments/accounts.rs`.
