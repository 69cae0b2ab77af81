# The exported proof was not the replicated one

**Symptom.** `only_proof_of_an_earlier_epoch_survives_a_wipe_of_its_holder` once timed out while it waited for a wiped validator to export the same proof as before.

**Wrong guess.** `/safez` seemed to have passed before the peers had the proof, because the wipe came within a second of the start. The digest is set before the first block becomes durable, so that cannot happen.
Thirty runs under load did not repeat the failure.

**Cause.** Validators can catch different invalid votes of one offender. If a peer's proof arrives before a validator has copied its own, it keeps and replicates the peer's.
`evidence export` preferred its own. In 48 loaded runs of the attack alone, the two files differed on 9 of 144 honest validators. No offense lost its proof, but the exported bytes did not survive a wipe.

**Fix.** The export prefers the replicated proof. `export_has_the_replicated_one_of_two_proofs_of_an_offense` fails without that.
