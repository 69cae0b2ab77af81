# A read error cancelled an observer's salvage

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** After one start with `EIO`, an observer with the last copy of the log stayed at height 0.

**Cause.** The salvage skipped unreadable sectors, and then deleted its marker. The start did not [take the hidden blocks back](read-error-hides-last-blocks.md) either.

**Fix.** The marker stays if any read of the salvage has failed, during the search or the verification. A running observer repeats the salvage, because a recovery may ask it for blocks without a restart.

**Cost.** A segment with a sector that stays unreadable is searched at every start, and then with pauses that double up to an hour, until retention deletes it. The observer follows no blocks during a search.

**Test.** Storage `salvage_stays_due_after_a_read_error`, and `running_observer_gets_its_last_blocks_back_after_read_errors`.
