# An export called a pruned block damaged

A model that tested the operator's tools found it. Retention deleted a segment during an export, which then reported damage on a healthy disk.

**Cause.** The export keeps the catalog of its start, and takes an absent segment for damage.

**Fix.** After a failed read it consults the current manifest, and names retention.

**Options.** Holding every segment open would keep its space allocated.

**Cost.** None.

**Test.** `retention::export_names_retention_if_that_deletes_its_blocks`.
