# A validator just behind a handover stores a forged block

**This is open.** A model noted the lead while it read the catch-up, and a scripted test of the core confirms it. It has not run on real processes.

**Symptom.** A member at height 3 adopts the handover at height 6. One hostile member then sends it a block 4 that the retired key has certified, and it makes that block durable.

**Cause.** A short gap is fetched upward, so a block is compared only with its predecessor. History is fetched downward, against the digest in each successor, which retired shares cannot forge.

**Idea.** Below a handover that retires the key, jump to the handover and fetch downward, as after a long gap.

A second model weighed that and one other design, and built neither. **A fix is left to try.**

| Option | What it must still solve |
|---|---|
| Jump to the handover | The validator would download its whole duplicate window again, 330 blocks, before it votes. That would hit every validator that is a block behind at an ordinary change of keys. |
| Learn the digests downward into `required_digests`, and then fetch upward | It costs a round trip for each block. The link block before a long jump, and a jump's target below the handover, are still taken unlinked, and a pruned block must still lead to a jump. |

**Test.** `known_issue_member_behind_a_known_handover_stores_no_block_of_the_retired_key`.
