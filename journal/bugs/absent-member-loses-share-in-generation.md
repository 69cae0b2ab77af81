# A skipped member got no share if a generation abandoned that refresh

**Found by** a model that tested recoveries.

**Symptom.** A refresh skipped member 3. The others were then restored from earlier backups, and started a generation with the current key. Member 3 followed the log, but never voted.

**Cause.** A late member computes its share from the ceremony's documents, which were in the lost data directories. `DocumentScope` also admitted them only with the handover that the generation had abandoned.

**Fix.** Each ready member keeps the proposal, the approvals and its own messages in `ceremonies/E-CHANGE/documents.bin`, and publishes those that its validator lacks. Without the key's first handover, the scope admits a change with the current key record, which names every card. The approvals still verify against the kept parent.

**Rejected.** A copy of all messages could take 45 MB of a key volume with 150 members.

**Limits.** The member still needs another refresh if a dealer has lost its copy, or if the generation abandons the parent's handover too. Validators of 0.5.0 keep no copy.

**Test.** `skipped_member_gets_its_share_after_a_generation_that_abandons_the_refresh`.
