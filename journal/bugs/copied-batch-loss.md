# A batch that could not be copied forward was lost without a record

A model suspected it from the code, and another proved it with a storage test. After a restart, the validator did not wait for a lease, although peers still counted its report of the batch.

**Cause.** `start_segment` dropped an old, unordered batch that it could not read. The process still has it in memory, so the loss comes only with the next start, which found no trace of it.

**Fix.** Until the batch is ordered, the manifest lists it at a location that holds no frame. Its old location would not do: if it became readable again, a block could refer to a segment that retention deletes.

**Cost.** None.

**Test.** `lost_files::batch_that_is_damaged_when_it_is_copied_forward_counts_as_lost`.
