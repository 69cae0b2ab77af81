# `--allow-repeat` for one account's row paid another account's row twice

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The refusal named reference `42` of one account. With `--allow-repeat 42`, another account's rewritten `0042` was paid again too.

## Cause

The flag was compared with the reference before the account was added.

## Fix

The flag takes `ACCOUNT:REFERENCE`, and the advice prints that value. A value that matches two rows refuses the file.

## Options

Refusing every bare reference would break commands that are unambiguous.

## Test

`allowed_repeat_applies_to_one_account` in `crates/morrow/tests/node/payments/accounts.rs`.
