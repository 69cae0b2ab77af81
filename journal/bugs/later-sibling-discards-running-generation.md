# The remedy for two generations discarded the running one's payments

A model that tested recoveries found it. Three members ran the earlier of two approved generations. The manual told them to copy the later one's genesis file, and their next start moved all new blocks away.

**Cause.** Siblings are ordered by time, and a start needed no consent to abandon blocks.

**Fix.** A validator does not start if that would abandon blocks of a sibling. `recover install --abandon-up-to` consents. The manual's remedy is a further generation from the sibling that has blocks, which resumes later than both.

**Rejected.** Ordering siblings by their blocks is impossible for offline readers. Refusing a second approval would block each ordinary second proposal, and does nothing for two restores of one backup.

**Cost.** A validator with blocks of a replaced sibling needs one command. An observer still archives them by itself.

**Test.** `start_abandons_no_block_of_a_sibling_generation` in `crates/morrow-recovery/tests/stored_blocks.rs`. `second_restore_of_one_backup_abandons_the_generation_of_the_first` now expects the refusal.
