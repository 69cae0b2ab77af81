# After a late announcement, the error said that the predecessor still paid

Found by a model that replaced a key on real processes. The cutover had passed, and the predecessor paid nothing, but the successor's error said that it "pays until" the end of the next slot.

**Cause.** The wait for an [outdated copy's ids](old-release-pays-past-cutover.md) reused the error of the wait for the cutover. It also read the log's progress twice, so an announcement in between could give it a time that had passed.

**Fix.** That wait has an error of its own, from one reading.

**Test.** `successor_pays_only_once_the_ids_from_before_a_late_announcement_have_expired`.
