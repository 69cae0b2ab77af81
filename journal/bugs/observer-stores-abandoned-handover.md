# An observer stored the handover of an abandoned branch

A model that tested the operator's procedures found it. A recovery abandoned epoch 1, and another epoch 1 removed a member, which still served its old data directory. A new observer stored the current blocks with that member's handover.
Its archive verified, and a validator that was filled from it erased its current share. `reconfigure propose` also built on such a handover.

**Cause.** A valid certificate and the right epoch number were enough, and the first answer won.

**Fix.** An observer compares a handover, fetched or imported, with the stored block at its height, with its highest block, and with its sources' recoveries.
In an archive, one that conflicts with a block of its epoch counts as missing. If the nodes' handovers differ, `reconfigure` surveys their branch and drops the abandoned ones.

**Options.** Treating such an archive as invalid would also refuse its blocks and receipts, which are right.

**Cost.** That survey takes up to 2 s if nodes are silent. If no branch has a majority, `reconfigure` [fails](reconfigure-takes-disputed-handover.md). An observer that has already stored such a handover needs an empty directory.

**Tests.** `handover_of_another_branch_counts_as_missing_and_is_not_imported` and `reconfigure_ignores_the_handover_of_an_abandoned_branch`.
