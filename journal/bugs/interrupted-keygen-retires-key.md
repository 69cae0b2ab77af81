# An interrupted `keygen --predecessor` retired the old key without a successor

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The token did not answer, and the operator pressed Ctrl-C. From the cutover on, neither key paid.

## Cause

The cutover was stored before the token's first signature, and only an error return cancelled it. With several predecessors, a kill between their key files had no repair at all.

## Fix

Every check and every call to a token precedes the first write. A kill can still leave a cutover without a successor. Each command of the old key then warns, and the same `keygen` command finishes the rotation, provided that each remaining predecessor still has a cutover without a successor.

## Options

Cancelling such a cutover when the state file is opened could race with a `keygen` that has locked another copy of the key file, and both keys would then pay.

## Test

`rotation_that_is_killed_is_finished_by_the_same_command` in `crates/morrow/tests/node/payments/key_replacement.rs`.
