# After a second restore, an abandoned log stops the network

Found by a model that tested the fixes of recovery.

## How it showed

All validators resumed from backups, and three later resumed from the same backups again. The fourth returned with its log of the first recovery, and the three exited with 1.

## Cause

The recovery view follows from the restored state alone, so both recoveries use the same views.

## Fix

Timestamps now distinguish the branches, as `bug-repeated-change-stops-recovered-network.md` describes, so only the returning validator exits.

## What remains

Its finalization can still be the highest, and then stalls blocks until the members use `--discard-above-height`. A recovery view that depends on the wall clock would avoid that.
But validators could then vote for two nearby views, and the later notarization could abandon blocks that follow the earlier one, so it was not built.

## Test

`log_of_an_earlier_restore_stops_only_its_holder` and `known_issue_second_restore_of_one_backup_survives_a_replay` in `crates/morrow-core/tests/scripted/recovery.rs`.
