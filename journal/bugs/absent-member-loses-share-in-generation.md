# A skipped member gets no share if a generation abandons that refresh (open)

A model that tested recoveries found it. A refresh skipped member 3. The others were then restored from earlier backups, and started a generation with the current key. Member 3 followed the log, but never voted.

**Cause.** A late member computes its share from the ceremony's documents, which were in the lost data directories. `DocumentScope` also admits them only with the handovers before and after that ceremony, and the generation has abandoned the second.

**Not fixed.** A fix must keep the proposal, the approvals and the previous configuration in each key directory, and admit documents under a configuration that nothing certifies.
It would not help with ceremonies of earlier releases. It was designed, and not built.

**Remedy.** Another refresh gives the member a share. It must skip that member, which cannot recover its votes without one. Until then it counts toward f.

**Test.** `known_issue_skipped_member_gets_its_share_after_a_generation_that_abandons_the_refresh` in `crates/morrow/tests/node/reconfigure/published.rs` is expected to fail, after it has checked the remedy.
