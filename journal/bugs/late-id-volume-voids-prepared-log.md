# One start without the id volume voided a prepared member's vote log

**Found by** a model that tested a recovery on real processes.

**Symptom.** Two of four members started once beside an empty id directory, between `approve` and `install`. The generation never started.

**Cause.** A prepared member's nonce vouches for its log, so a start that could not confirm the log voided it on disk.

**Fix.** That start waits for the id directory, as for a busy port, and the recovery commands refuse. Neither writes to the log. `--recover` gives it up.

**Rejected.** Ignoring the nonce in memory would need a second rule for the start that enters the generation.

**Test.** Morrow `prepared_member_waits_for_its_id_directory`.
