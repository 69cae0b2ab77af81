# Destroying the wrapping keys of used cards blocked changes

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** The manual allows that once every member has its share. For a day, each further proposal reused those cards. A validator that restarted before its readiness never became ready.

**Cause.** A card counted as usable if its files existed. A member looked for its stored share only after the handover.

**Fix.** A card that an approved change has used is not offered again, and neither is one that does not unseal. A member whose card does not load continues with its stored share.

**Cost.** A proposal beside an approved change waits the card timeout for validators of 0.5.0.

**Test.** `change_before_a_scheduled_one_gets_new_cards` and `member_with_its_next_share_becomes_ready_without_its_card`.
