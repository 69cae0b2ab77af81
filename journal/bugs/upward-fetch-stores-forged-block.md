# A validator just behind a handover stored a forged block

A model noted the lead while it read the catch-up, and a scripted test of the core confirmed it. It has not run on real processes.

**Symptom.** A member at height 3 adopts the handover at height 6. One hostile member then sends it a block 4 that the retired key has certified, and it makes that block durable.

**Cause.** A short gap is fetched upward, so a block was compared only with its predecessor. History is fetched downward, against the digest in each successor, which retired shares cannot forge.

**Fix.** A downloaded block of a retired key is stored only once the hash chain from the epoch's handover has reached it. The validator learns those digests downward, with the usual parallel downloads, and then stores the blocks upward.
The target of a jump waits for that chain too. The block that must extend the log before a long jump is checked, and not stored.
If peers refuse a block of the chain, the validator jumps once f + 1 of them have reached the handover. A member that is prepared for a generation fetches upward instead, because a disaster may have broken the chain.

| Option | Why not |
|---|---|
| Always jump to the handover | The validator would download its whole duplicate window again, 330 blocks, before it votes. That would hit every validator that is a block behind at an ordinary change of keys. |
| Jump to the handover whenever the chain is refused | My first version. Seed 105 of `network_recovers_from_disasters_during_changes` then approved no generation. By reading, a member jumps to a handover whose predecessors are lost, and so never fetches the kept block. |
| Keep the whole gap in memory | It can be a whole duplicate window of full blocks. |
| Request only headers | It needs a new message, and 0.5.0 would not answer it. |

**Cost.** A gap that exceeds the parallel downloads, 2 to 16 blocks, is downloaded up to twice. A longer one than the duplicate window leads to a jump, as before.

**Limits.** A validator that does not know the handover yet still believes its own epoch's key, and stops once it learns that its log differs. A forged block that does not extend the log can stop a validator before a long jump.
History below a gap has [its own rule](backfill-below-gap-stores-forged-blocks.md).

**Tests.** `member_behind_a_known_handover_stores_no_block_of_the_retired_key` and `unrequested_block_of_the_retired_key_is_not_stored` fail without the fix. `lost_block_below_a_handover_leads_to_a_jump_only_if_peers_have_reached_it` guards its liveness.
