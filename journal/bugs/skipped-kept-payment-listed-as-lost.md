# After a skip, `reconcile` listed a killed gateway's kept payments as lost

Found by a model that tested the fixes of the state file on real processes.

**Cause.** A generation lists each open attempt as possibly lost, until the log shows its payment. After `--skip-pruned` the log never does, and the entry hid the unknown result.

**Fix.** An attempt whose blocks were skipped is listed as unknown, and among `possibly_repaid_payments`. Dropping its entry failed the simulation, which expects every acknowledged loss to be listed.

**Test.** `attempt_whose_blocks_are_skipped_after_a_generation_is_unknown_and_not_lost`.
