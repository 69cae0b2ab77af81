# After a generation, `reconcile` omitted the last payments of a killed gateway

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Of 60 acknowledged and withdrawn payments, 40 were listed, without a warning.

## Cause

A gateway answered before it had stored anything. After a kill only the log had those payments, and the generation removed them from it.

## Fix

The gateway's [attempt log](../attempt-log.md) is imported before the state file enters a generation, and each open attempt is then listed as possibly lost.
A backup or another copy still lacks rows, so `reconcile` also prints each generation's first withdrawn height, and says to repeat the requests from there on.

## Options

A warning only after a kill would miss backups and copies. Storing each outcome before the answer would add a second sync, and the attempt already names the reference.

## Cost

The list can include a request that was never acknowledged. Repeating it is as safe as after any unknown result.

## Test

`generation_lists_the_payments_that_a_killed_gateway_has_only_in_its_attempt_log`. The simulation expected only stored losses. It now expects every one that the file has sent, and its weakening `NoAttemptLog` fails that.
