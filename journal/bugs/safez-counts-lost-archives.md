# `/safez` counted archives that their owners knew to be failing

**Found by** a model that tested wipes and moves of release 0.5.0 on real processes.

**Symptom.** Two peers had lost their archives, and reported that. `/safez` allowed the wipe of the last copy.

**Cause.** The inventory claimed the heights of the last successful request, and the remembered coverage never shrank.

**Fix.** It claims the heights in the latest read of the coverage, without damaged ones, and nothing while a poll, an upload or a verification fails. An upload no longer copies remembered heights into the coverage: the scrub records them again once it has seen them in their directory.

**Rejected.** Claiming only after a successful poll misses an emptied store, because an absent object is a successful answer.

**Cost.** A peer of release 0.5.0 still makes the old claim. Damage that no scrub has reached yet is still claimed.

**Test.** Archive `failing_store_claims_nothing`, `every_claimed_height_is_readable_after_the_store_is_emptied` and `lost_coverage_is_recorded_again_from_the_directories`.
