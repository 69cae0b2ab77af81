# A power cut in `dkg card` left a secret without its origin

**Found by** a model that cut the power in the key ceremony.

**Symptom.** `finish` could then not tell a restored member directory from the original.

**Cause.** The rerun wrote `origin` only together with a new secret.

**Fix.** It also writes it if neither that file nor the card exists.

**Test.** `rerun_after_a_power_cut_records_the_origin_of_the_secret`.
