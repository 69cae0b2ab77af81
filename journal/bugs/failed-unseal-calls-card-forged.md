# A card that could not be unsealed was reported as forged

A model that tested the operator's tools found it. After a failure of `unseal_command`, `step` said that the member would get no share.

**Cause.** A card secret that did not load counted as absent.

**Fix.** If no card matches and one did not load, `step`, `finish`, `approve` and `card` name that error and ask for a repetition.

**Options.** Failing at once would stop a departing dealer that has an old card without a wrapping key.

**Cost.** None: only messages change. They still say what to do about a card that the operator did not write.

**Test.** `key_files::card_that_does_not_load_is_not_reported_as_foreign`.
