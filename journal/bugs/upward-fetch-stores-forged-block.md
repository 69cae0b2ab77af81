# A validator just behind a handover stores a forged block

**This is open.** A model noted the lead while it read the catch-up, and a scripted test of the core confirms it. It has not run on real processes.

**Symptom.** A member at height 3 adopts the handover at height 6. One hostile member then sends it a block 4 that the retired key has certified, and it makes that block durable.

**Cause.** A short gap is fetched upward, so a block is compared only with its predecessor. History is fetched downward, against the digest in each successor, which retired shares cannot forge.

**Idea.** Below a handover that retires the key, jump to the handover and fetch downward, as after a long gap.

**Test.** `known_issue_member_behind_a_known_handover_stores_no_block_of_the_retired_key`.
