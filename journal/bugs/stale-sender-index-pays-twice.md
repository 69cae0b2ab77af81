# Sender files of lost blocks hid later payments

A model that tested the operator's tools found it. After a recovery from backups, a payment at a reused height was missing from listings, and its
reference was paid twice.

**Cause.** A run was bound only to its heights, and was loaded even if it reached above the stored blocks.

**Fix.** Before a start stores a block, it replaces every such run with its part up to the highest stored block. The original is renamed and never used.

**Options.** We first only marked these runs, and let them answer for pruned blocks, to save the tombstones that an operator had kept through a wipe. A test then showed that
a marked run still hid transfers if its heights were both reused and pruned while the validator was away. Peers now supply those tombstones. A block digest in each run would not protect existing files.

**Cost.** That start rewrites one run. Sender files that are kept through a wipe are no longer used.

**Test.** `senders::run_of_lost_blocks_hides_no_transfer_of_their_replacements` and `run_of_lost_blocks_does_not_answer_once_their_replacements_are_pruned`.
