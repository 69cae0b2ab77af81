# A wiped node beside an empty bucket answered `pruned` for archived blocks

A model noted the lead with [the previous fix](unmounted-archive-answers-pruned.md), and another confirmed it on real processes. No block was lost: the receipt returned with the store.

**Cause.** The record of the archived heights was in the data directory, so after a wipe an empty or wrong bucket looked like a new one.

**Fix.** The node keeps a copy beside its archive key, and a start unites both.

**A first fix** used the copy only in a data directory without segments, so that deleting one file still gave up the heights. A model that tested it got `pruned` after `--fill-validator` and from a restored backup.

**Options.** Refusing every empty bucket unless the key is new would need a permit object, as for a directory, and would stop the uploads of a node whose first start preceded its first object.

**Cost.** One more small write for each object. If the objects are lost too, a wiped node answers `busy` for their heights until the operator deletes both files.

**Not covered.** A node with `signer` or a read-only key directory has no copy, and a key directory from a backup can have an outdated one.

**Test.** `wiped_validator_beside_an_empty_store_denies_no_archived_block`.
