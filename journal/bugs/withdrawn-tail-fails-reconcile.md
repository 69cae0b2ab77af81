# `reconcile --archive` dropped the kept blocks of an archive from before a generation

A model that tested upgrades saw it once.

**Cause.** The import ended with an error at the first withdrawn block, and lost the blocks since its last commit. Such an archive can be the only source of pruned blocks.

**Fix.** The verified blocks are committed before the error, and a warning names the last one. A model that tested this found that the error ended the command before the predecessors' state files, which now get those blocks too.

**Options.** I first ended such an archive without an error. An existing test requires that archives of different generations are refused, so the command still fails.

**Test.** `archive_from_before_a_generation_supplies_its_kept_payments`.
