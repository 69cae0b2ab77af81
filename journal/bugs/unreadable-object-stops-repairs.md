# One unreadable object stopped every scrub and repair

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** Another object was not repaired for 90 s, although every peer had its blocks.

**Cause.** The scrub did not advance after an error, and that error skipped the repair. The simulator had its own copy of the loop.

**Fix.** No error stops another task. An object counts as damaged if the store refuses it twice and serves its catalog after each refusal. The loop is now `morrow_archive::Repairer`, which the node, the tests and the simulator share, and the simulator makes objects unreadable.

**Rejected.** Counting timeouts would mark the large objects of a slow store.

**Test.** Archive `unreadable_object_is_replaced_and_stops_no_other_repair`.
