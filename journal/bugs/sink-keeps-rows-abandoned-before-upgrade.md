# The sink and the example ledger kept blocks that a recovery of release 0.4.1 had abandoned

A model that tested the connectors found it. After the upgrade's generation, `--to-height` succeeded on an abandoned row, and each further run reported a fork.

**Cause.** Both looked at `kept_segments` only if the generation started at or below their cursor. Abandoned blocks usually lie below it.

**Fix.** The sink tests its last block against the segments whenever it locks the cursor. It finds the first excluded row by bisection, and resumes at the recovery. The next block's first sequence number must then match, which was not checked after a withdrawal. The example stores each block's time, and reverses the excluded blocks.

**Options.** The time of the example's last block alone would not do. If a second recovery restores a branch that the first has abandoned, the ledger's branch starts at an earlier bound than that time suggests.

**Cost.** The example keeps one more row for each block. A database from 0.5.0 lacks those times, so it is refused with the cause if its last block is abandoned.

**Tests.** `test_rows_that_an_earlier_recovery_has_abandoned_are_withdrawn` and `test_ledger_keeps_no_block_that_an_earlier_recovery_has_abandoned`.
