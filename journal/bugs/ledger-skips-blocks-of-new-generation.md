# Beside a process with the old genesis file, the example ledger reported withdrawn entries as applied

A model that followed up leads found it. The old process applied withdrawn blocks from an uninformed observer, and the new one then skipped those heights.

**Cause.** A start stored the new generation only if it had something to reverse, and `apply_block` skipped a height before it read the stored generation.

**Fix.** A start stores a later generation at once, so the old process fails. `apply_block` compares the generation first.

**Test.** `test_ledger_enters_a_generation_that_withdraws_nothing_at_its_start`.
