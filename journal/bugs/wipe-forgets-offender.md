# After a wipe, `/safez` counted a proven offender again

**Found by** a model that tested the operator's tools and procedures on release 0.3.0.

**Symptom.** A member equivocated. A validator that then lost its disk allowed a stop after which the quorum depended on that member. A rolling wipe would have destroyed every proof.

**Cause.** Each validator knew only the proofs that it had found itself.

**Fix.** A health claim lists the proven offenders. A peer answers a claim that lacks one with its proof, which the recipient verifies and stores.

The recipient also needs f + 1 claims that name the offender. Verification alone is unsound, because an honest stored vote of a later epoch has invalid shares under this epoch's keys.
After one invalid proof, a peer's others are dropped for the rest of the epoch or run, which bounds the work.

We first only [left offenders out of the timely voters](safe-with-broken-link.md). That corrects `/safez` after one wipe, but not after a wipe of every holder in turn.

**Cost and limits.** A claim grows by 4 to 28 bytes. Proofs of earlier epochs, second proofs against one offender, and proofs that at most f peers hold return only [as copies](wipes-lose-proofs.md), which put no peer out of service.

**Tests.** Core `offender_does_not_count_at_a_validator_that_has_lost_its_evidence` and `proof_counts_only_if_an_honest_peer_calls_its_signer_faulty`.
