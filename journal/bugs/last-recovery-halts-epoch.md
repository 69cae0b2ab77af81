# No blocks followed the 32nd recovery of an epoch

Found by a model that tested [the fixes of recovery](many-recoveries-lock-history.md).

## How it showed

After 31 recoveries without a change, a further loss of state or move of all validators stopped the network. The only remedy was a new key ceremony.

## Cause

Each recovery skips 2^31 of an epoch's 2^36 views. A new epoch renews them, but its handover needed consensus, which needed a recovery.

## Fix

`morrow reconfigure recover` already certifies a handover without consensus. If the epoch has no recovery view left, it now does so for the next epoch, with the same members, shares and parameters.

Smaller skips would only move the limit. Starting the next epoch automatically would cancel pending changes without any operator's decision.

## Cost

A quorum of members must run one command. Like any handover, it cancels the pending changes.

## Test

`epoch_without_a_recovery_left_resumes_through_a_new_handover` in `crates/morrow/tests/node/reconfigure/recovery.rs`.
In one run of four real validators, whose vote logs were deleted 32 times, blocks stopped at height 184 and resumed after the command.
