# A restore deleted the surviving attempt logs without importing them

A model that tested the attempt log found it by reading, and a test confirmed it.

After a gateway's kill and a restore of the state file, its pending payments were in no list, and a generation or a skip lost them without a trace.

**Cause.** Only the logs with a mark in the state file were read, from the marked segment up to the first missing one, but all were deleted. A backup has no mark or an old one.

**Fix.** Every segment of an ended service is imported before its deletion. An unmarked log may be another key's, so only attempts with this key's slots count. The simulation's restores import such logs too.

**Test.** `backup_from_before_a_service_imports_its_surviving_log` and `segments_after_a_deleted_one_are_imported`.
