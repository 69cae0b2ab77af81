# An interrupted `recover install --abandon-up-to` refused its repeat

A model that tested the operator's tools found it with random kills. A member that had not prepared was killed after the truncation, and before its vote log was replaced. The same command then failed with "no block to abandon".

**Cause.** Only a prepared member records its consent. For any other, the repeat checked the flag against a log that the first run had already shortened.

**Fix.** An installation ignores the flag if no block is above the kept one, where it can abandon nothing. That also covers `prepare` with a genesis file that has the generation. `approve` still refuses a needless flag.

**Test.** `installation_accepts_the_consent_for_blocks_that_are_already_abandoned`.
