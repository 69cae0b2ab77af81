# A member that missed an offline ceremony could not compute its share

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** Where no data had the last change of keys, `step` and `finish` refused the channel after the generation.

**Cause.** Only the member's own `card --offline` made it trust a parent without a handover.

**Fix.** The generation's configuration has the digest of the change and its key, and the change has that of its parent. So the genesis file proves both. `propose` writes the parent to the channel, because the late member erases its retired share with that configuration.

**Test.** `member_that_misses_an_offline_ceremony_gets_its_share_after_the_generation`.
