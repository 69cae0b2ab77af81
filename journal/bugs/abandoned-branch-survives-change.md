# A validator kept serving abandoned blocks after a change

Found by a model that tested the fixes of recovery.

## How it showed

A recovered network changed its epoch. A validator that returned with a longer, abandoned log kept running, and acknowledged an abandoned transfer.

## Cause

Peers answer no query of another epoch, so it never got a current header. And only views of one epoch were compared.

## Fix

After a recovery, a member's message of another epoch is answered with the last durable header, at most once for each fetch timeout. A header at a stored height with a later time than the tip stops its recipient.

The rule in `bugs/pruned-gap-hides-abandoned-blocks.md` has since replaced the comparison of times.

## Test

`recorded_recovery_protects_views_that_both_branches_use` in `crates/morrow-core/tests/scripted/recovery.rs` covers the comparison. No test of the project covers the answer across epochs.
