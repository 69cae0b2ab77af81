# A restart forgot damage to the archive, and pruned the last copy

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** An object was lost, and the store accepted no writes. Ten seconds after a restart, its blocks were pruned.

**Cause.** Damage was only in memory, and the coverage still listed the heights.

**Fix.** Pruning needs [a read of the object](archive-reader-prunes-lost-blocks.md) in the same run. The uploader also writes known damage to a signed `damage` object, so that neither a later run nor a reader claims those heights. Earlier releases ignore it.

**Cost.** Each poll sends one more request for each generation.

**Test.** Archive `damage_that_no_scrub_has_found_stops_pruning_also_after_a_restart` and `restart_remembers_damage_until_it_is_repaired`.
