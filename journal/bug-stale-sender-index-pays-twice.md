# Sender files of lost blocks hid later payments

A model that tested the operator's tools found it. After a recovery from backups, a payment at a reused height was missing from listings, and its
reference was paid twice.

**Cause.** A run was bound only to its heights, and was loaded even if it reached above the stored blocks.

**Fix.** Before a start stores a block, it durably marks every such run as unconfirmed. A marked run answers only for pruned blocks that no newer run
covers. A validator still cannot notice if the heights were both reused and pruned while it was away.

**Options.** Deleting these runs would destroy the tombstones that an operator has kept through a wipe. A block digest in each run would not protect
existing files.

**Cost.** The blocks of a marked run are indexed again.

**Test.** `senders::run_of_lost_blocks_hides_no_transfer_of_their_replacements` and `runs_that_outlive_a_wipe_answer_for_pruned_blocks`.
