# A file that had waited for another state file was paid in part

Found by a model that tested [markers](copied-state-pays-file-twice.md#markers) on real processes. A rewriting with one corrected amount lost the marker. After its wait, the equal rows were refused, and the corrected one was paid beside the original.

**Cause.** After the wait, each row was checked alone, although one refused row must refuse the file.

**Fix.** The wait ends the chunk's run, and the whole file is checked again before any chunk continues. So it is if its slot ends before its first marker is ordered, which the finder noted by reading.

The same model saw chunks on a slow lane take 51 to 60 s instead of 40 to 42 s, because a marker queues behind other rows. Its wait no longer uses up their timeout.

**Test.** `file_that_has_waited_for_another_state_file_is_refused_whole` and `file_that_starts_in_the_slot_after_its_check_is_refused_whole`.
