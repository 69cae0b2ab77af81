# `reconcile --archive` failed on an archive from before a generation

A model that tested upgrades saw it once.

**Cause.** The import ended with an error at the first withdrawn block, and lost the blocks since its last commit. Such an archive can be the only source of pruned blocks.

**Fix.** The archive ends at its last kept block, with a warning. One without a kept block still fails.

**Test.** `archive_from_before_a_generation_supplies_its_kept_payments`.
