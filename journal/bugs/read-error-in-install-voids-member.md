# A read error during `recover install` destroyed an intact vote log

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** The command succeeded, and the member never signed the generation's first block. With f members absent, the generation did not start.

**Cause.** An unreadable vote log or id file counted as damaged, and the command made that loss durable.

**Fix.** The commands read the data directory and the id directory [strictly](read-error-hides-last-blocks.md), so they fail before they write, and can be repeated.

**Test.** `step_fails_on_a_read_error_and_keeps_the_vote_log`.
