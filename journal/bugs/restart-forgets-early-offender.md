# A restart forgot an offender that was proven early in an epoch

**Found by** a model that tested the operator's tools and procedures on release 0.3.0.

**Symptom.** A member sent invalid shares across a handover. After its peers restarted, their `/safez` counted it again.

**Cause.** A stored vote does not name its epoch. A start therefore ignored proofs about the first blocks after a handover, whose index might name a member of the previous epoch.

**Fix.** A start verifies each proof above the handover with the current epoch's keys. The identity signature shows that the index names the signer.
Storing the epoch with each proof would have changed the file's format, and would not have helped existing proofs.

**Cost.** A start verifies at most two proofs for each offender of the epoch. A proof from the previous epoch about a height above the handover also counts, if its signer has kept its index.

**Test.** Core `proof_about_an_epochs_first_block_is_restored_if_its_index_names_the_signer`.
