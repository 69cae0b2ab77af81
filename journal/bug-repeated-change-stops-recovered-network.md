# After a change, an abandoned log stops a recovered network

Found by a model that tested the fixes of recovery.

## How it showed

Three validators resumed from backups and repeated a lost change. The fourth returned with its longer log, and the three exited with 1.

## Cause

Views start anew in each epoch, so the views of the next epoch no longer distinguish the two branches.

## State

Open, and no fix has been tried. The candidate is to let a certificate that contradicts or passes the tip count only once f + 1 peers have sent one.
That changes catch-up in every epoch. Until then, a validator that missed a recovery must start with an empty data directory.

## Test

None runs this trigger, because the scripted cluster has one epoch. `known_issue_second_restore_of_one_backup_survives_a_replay` shows the same overlap of views.
