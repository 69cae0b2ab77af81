# The lost state file of a destroyed HSM key stopped its successor for good

Found by a model that tested the fixes for keys in an HSM on real processes.

## How it showed

Every payment advised `reconcile --adopt-state`, which failed for the old key without its token, and changed nothing with the new key.

## Cause

Only the successor's key file has the signature that replaces the token, and nothing used it for a rebuild.

## Fix

`reconcile --adopt-state` with the successor creates the missing state files of its predecessors, and then reads the log for each.

## Test

`successors_need_no_token_of_a_predecessor` in `crates/morrow/tests/node/gateway/keys.rs`.
