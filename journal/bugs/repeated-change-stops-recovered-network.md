# After a change, an abandoned log stops a recovered network

Found by a model that tested the fixes of recovery.

## How it showed

Three validators resumed from backups and repeated a lost change. The fourth returned with its longer log, and the three exited with 1.

## Cause

Views start anew in each epoch, so the views of the next epoch no longer distinguish the two branches.

## Fix

The vote log records a recovery for good, so durability certificates need their headers in every later epoch. A validator without that record adopts it from f + 1 peers that send headers.
Timestamps then distinguish the branches: on one branch they rise with the height, and the abandoned branch ended first. A higher header with an earlier time is ignored, and a lower one with a later time stops the validator.

Counting f + 1 peers for each height needs no times, but does not tell which downloaded block is right.

## Cost

One more kind of record in the vote log. By reasoning, the rule favors the abandoned branch for as long as its block time, if it ran ahead of the clocks, exceeds that of the new one.

The rule in `bugs/pruned-gap-hides-abandoned-blocks.md` has since replaced the comparison of times.

## Test

`recorded_recovery_protects_views_that_both_branches_use` in `crates/morrow-core/tests/scripted/recovery.rs`. That cluster has one epoch, so the test reuses views by a rollback.
