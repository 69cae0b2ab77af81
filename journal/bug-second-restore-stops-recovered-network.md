# After a second restore, an abandoned log stops the network

Found by a model that tested the fixes of recovery.

## How it showed

All validators resumed from backups, and three later resumed from the same backups again. The fourth returned with its log of the first recovery, and the three exited with 1.

## Cause

The recovery view follows from the restored state alone, so both recoveries use the same views.

## State

Open, and no fix has been tried. The candidate is to let a certificate that contradicts or passes the tip count only once f + 1 peers have sent one.
That changes catch-up in every epoch. Until then, a validator that missed a recovery must start with an empty data directory.

## Test

`known_issue_second_restore_of_one_backup_survives_a_replay` in `crates/morrow-core/tests/scripted/recovery.rs`.
