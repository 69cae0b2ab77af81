# With a short node list, `propose` removed the last holder of old blocks

**Found by** a model that tested changes of members of release 0.5.0 on real processes.

**Symptom.** A member that listed only its own validator proposed its own removal, without the flag.

**Cause.** Without an answer of a staying member, the check assumed that one stored height 1.

**Fix.** An unknown claim counts for nothing. Validators relay their peers' stored heights, so a short list still suffices for a safe change.

**Test.** Ceremony `removal_needs_more_than_f_staying_holders_of_each_block`.
