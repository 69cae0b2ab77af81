# The rule for files ignored a pending spelling that shared another one's id

A model noted it by reading, and the simulation showed it. A file's row that equalled such a request was sent, although an equal attempt must refuse it.

**Cause.** The state file stores that spelling inside the other one's attempt, and the rule saw only the outer contents.

**Fix.** The rule gets each spelling of an attempt.

**Test.** `rule_for_files_sees_a_pending_spelling_that_competes_for_an_id`.
