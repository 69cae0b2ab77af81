# The blocks of a leaving member turned off the check of the sender index

A model suspected it from the code, and another reproduced it on real processes. The remaining members pruned after `propose`, and two of them were down. `submit` accepted a change that left one known holder of the sender index.

**Cause.** The [check](maintenance-loses-sender-index.md) covers the heights below the lowest stored block. That included the blocks of the member that leaves, which had all of them. A hostile one could claim that too.

**Fix.** Only the blocks of next members count. If none of them answers, every height is checked.

**Cost.** None is known.

**Test.** `removed_member_with_all_blocks_does_not_hide_a_lack_of_index_holders`.
