# `reconfigure` took a disputed handover

A model suspected it from the code, and another reproduced it on real processes. The list had one halted validator of the new branch, and an observer of an abandoned epoch 1. The commands took epoch 1 as current,
from which `status` derives `active` and `superseded`.

**Cause.** A [survey of the branches](observer-stores-abandoned-handover.md) without a result counted as one that found no recovery.

**Fix.** The command then fails if any node's latest block conflicts with one of the handovers.

**Options.** Failing after every survey without a result would also refuse a halted network that never had a recovery, if few of its nodes answer.

**Cost.** While no branch has a majority or a new block, one node with an abandoned block can make the commands fail. A list of only abandoned nodes still shows their epoch.

**Test.** `reconfigure_refuses_a_disputed_handover_while_no_branch_has_a_majority`.
