# A rebuild of the manifest restored abandoned blocks

A model that tested the operator's tools found it. A validator was down during a declared recovery that abandoned its blocks, and its peers pruned past
them. It started while reads of its segment failed, and caught up. After the deletion of `manifest`, which the manual advised, `receipt` with only
that node acknowledged a lost payment, and `archive export` wrote its block.

**Cause.** The replay held every block that it found. Only the manifest had recorded that those heights were dropped.

**Fix.** A replay without a manifest omits each block that the recoveries of the highest block exclude, by `RecoveryHistory::excludes_block`.
That covers `open_reader` too. It deletes nothing.

**Options.** `includes_block` alone would also omit the valid blocks of branches that were evicted after 16 recoveries. Those are kept.

**Cost.** One comparison for each replayed block, and no further read.

**What stayed open.** If the new branch is still lower than the abandoned one, the highest block is itself abandoned, and the rebuild restores it. That was shown only
on the simulated disk. Choosing another block as the reference would lower the height from which a validator starts, which was too risky without a review.
By reading, the check also misses evicted branches, [unrecorded forks](dropped-block-of-unrecorded-fork-returns.md), and an old manifest from a backup.

**Tests.** The two `read_errors::manifest_rebuild_*`, and `known_issue_manifest_rebuild_restores_no_abandoned_block_above_the_log`, which is expected to fail.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
