# `reconcile` reported no unknown result while a gateway's payment could be ordered

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Beside a gateway that had answered 504, and after its kill, `reconcile` printed that 0 references have an unknown result.

## Cause

A gateway stored its attempts only at a clean stop, or when a file asked for them.

## Fix

`reconcile` imports every gateway's [attempt log](../attempt-log.md). If one is missing or damaged, it warns and sets `has_unrecorded_attempts` until the slot ends.

## Test

`command_imports_the_attempts_of_a_running_service` and `attempt_outlasts_a_kill_and_a_clean_stop_and_its_log_is_deleted`.
