# A short read error hid the last blocks, and a generation dropped them

**Found by** a model that tested the fixes of release 0.5.1 on real processes.

**Symptom.** The only member with a payment started once, or ran `recover prepare`, while its segment gave `EIO`. Every later start had the lower height, and the recovery withdrew the payment without an `ABANDONS` line.

**Cause.** Hidden blocks returned only into gaps, so only after a peer had raised the height above them. The recovery commands took a read error for damage, like a node that has peers.

**Fix.** Every open of a directory indexes the unread frames, and takes back the readable blocks above its highest one, up to the first that cannot follow it. Abandoned blocks return only for the consent and the copy that precede a generation.
The recovery commands, the check for a sibling's blocks and an export without `--to-height` use a `StrictDisk`, on which a read error fails the operation.

**Rejected.** A check of the replay's report would miss the vote log, the ids and the batches, and would come after the writes. A flag that accepts read errors would give up an unknown amount. A copy by `ddrescue` does the same, and needs no state between the steps.

**Cost.** A bad sector that a recovery step reads stops that step until the file is replaced. A start reads the head of each hidden block, and the highest 256 in full.

**Not covered.** A running validator takes back only the blocks below its height, so the others need a restart or a peer. Unordered batches that a start could not read do not return, but [a report allows for them](lost-batch-understates-voted-height.md).

**Tests.** Storage `highest_blocks_that_a_start_could_not_read_return_at_the_next` and `strict_start_fails_instead_of_omitting_unreadable_data`, and the tests with `create_disk_with_hidden_blocks` in `crates/morrow-recovery/tests/stored_blocks.rs`.
The tests of the periodic check used a start that left readable blocks hidden. Their fault now lasts through that start.
