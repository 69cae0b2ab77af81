# A slow read of the log exceeded the timeout of `submit`

Found by a model that tested clients under faults. `submit --reference R --timeout 10` returned after 20 s. Release 0.3.0 has it too, and its manual promises `unknown` after `--timeout`.

## Cause

Since the state file became a cache of the log, reading the log failed only after a whole timeout without progress. [An earlier fix](submit-restarts-timeout.md) charged the longest stall to the payment, but not the rest.
The comparison of a recorded payment and the wait for a conflicting attempt each had a timeout of their own too.

## Fix

With `--reference`, all of these waits and the payment share one timeout. Each block that was read is committed, so the next run continues after it.
The timeout starts once the nodes are identified and the state file is open. The first block thus has as long as before, and [a slow link](large-block-stops-download.md) still makes progress in each run.

After a payment is acknowledged, fetching its receipt and reading the log past its block keep their own limits. Cutting those short would make a later run depend on blocks that may be pruned.

## Options

A file of millions of rows takes longer than the default timeout on a healthy network, so `--file` keeps a timeout for each wait. So does `reconcile`, whose purpose is to read the log.

## Cost

If reading the log takes longer than the timeout, a single payment ends as `unknown`, and needs further runs, a longer `--timeout` or `reconcile`.

## Test

`slow_read_of_the_log_ends_at_the_timeout_and_resumes_in_the_next_run`.
