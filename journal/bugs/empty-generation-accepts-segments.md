# A generation without a kept block could have any `kept_segments`

**Found by** a model that read the fixes of release 0.5.1.

**Symptom.** A hostile proposer could use the field to push the genesis file past its limit.

**Cause.** The approval returned before that check.

**Fix.** Such a proposal must have none.

**Test.** `generation_without_a_block_has_no_segments`.
