# A killed gateway's pending reference was paid on two networks

Found by a model that tested release 0.5.0 on real processes.

## How it showed

The first network was halted, and the gateway answered 504 and was killed. `reconcile` reported no unknown result, `--switch-network` succeeded, and both networks ordered the payment.

## Cause

The attempt was only in the gateway's memory, and the switch ignored the mark that said so.

## Fix

The [attempt log](../attempt-log.md) supplies the attempt, so the reference conflicts on the next network. While a gateway runs, or its log is missing, the switch needs `--ignore-unrecorded-attempts`.

## Test

`attempt_of_a_killed_service_conflicts_on_the_next_network` and `missing_or_damaged_log_prevents_a_switch_of_the_network`.
