# After a generation, a skip asked about a gateway that was killed long before

Found by a model that read the code, and shown in the engine's simulation.

**Cause.** The end of the time in which a killed gateway may have unrecorded attempts was never cleared, but only compared with the cursor's time. A generation sets that to 0, so `--skip-pruned` needed `--ignore-unrecorded-attempts` again.

**Fix.** The generation clears it, if both the cursor and the kept blocks have passed it.

**Test.** `generation_does_not_revive_the_unrecorded_attempts_of_kept_blocks`.
