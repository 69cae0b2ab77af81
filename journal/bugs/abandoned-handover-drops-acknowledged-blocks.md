# An abandoned handover ended a recovered epoch

Found by a model that tested the fixes of recovery.

## How it showed

Three validators resumed from backups that preceded a change. The fourth returned with its disk. The three entered its epoch and stopped, and after a restart they extended the abandoned branch.

## Cause

A handover's view is the first of its epoch, so it does not show the branch. Any certified handover above the tip was accepted.

## Fix

In a recovered epoch, a fetched handover must link to the tip, or f + 1 members must have sent messages of a later epoch. Checking the view of the handover's predecessor
would be exact, but peers can have pruned that block.

## Cost

A validator that misses changes which replace nearly all members of a recovered epoch needs an empty data directory.

The rule in `bugs/pruned-gap-hides-abandoned-blocks.md` has since replaced this fix, and removed its cost.

## Test

`handover_of_one_member_does_not_end_a_recovered_epoch` in `crates/morrow-core/tests/scripted/recovery.rs`.
