# Wipes lost proofs of misbehavior

The model that fixed [the forgotten offender](wipe-forgets-offender.md) noted it. A wipe that `/safez` allowed destroyed the validator's proofs of earlier epochs, and those that at most f peers held.

**Cause.** The machine accepts a peer's proof only for its own epoch, and only if f + 1 peers name the offender.

**Fix.** A thread outside the machine keeps one proof for each epoch, offender and offense in `evidence-copies.log`. Health claims carry a digest of that set. A validator sends random proofs to the members
whose digest differs, and they verify each with the keys of its epoch. Plain `/safez` needs f + 1 peers with the same digest.

**Options.** A gate alone would have failed for good after the first offense. Storing the copies in `evidence.log` would have put their signers out of service after a restart, on the word of one peer.
That is unsound after a recovery from backups, where honest members have voted on two branches. Such a copy can still appear in an export, as it could in that peer's own.

**Cost.** A claim grows by 1 or 33 bytes. While digests differ, a validator sends and verifies up to 10 proofs a second. A start and each handover verify the stored copies. A proof counts for the gate about a second after it is found.
The simulator does not run this thread.

**Tests.** `only_proof_of_an_earlier_epoch_survives_a_wipe_of_its_holder`, and core `wipe_needs_an_honest_peer_with_the_same_proofs`.
