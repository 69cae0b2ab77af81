# An attempt log that was imported a slot late named no payment

Found by a model that tested the fixes of the state file on real processes.

Another process had stored the killed gateway's payments from the log, and a generation then listed them without references.

**Cause.** The import dropped an expired attempt before it compared it with the payments. **Fix.** It compares first.

**Test.** `expired_attempt_of_an_imported_log_names_its_payment`.
