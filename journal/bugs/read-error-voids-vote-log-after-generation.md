# After a generation, a read error at a start still voided the vote log

A model that tested [a fix](read-error-voids-vote-log.md) found it. The step that compares the generation took the error for damage, and overwrote the log. That entry has the correction and its test.
