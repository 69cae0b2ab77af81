# A validator with `retention_hours = inf` pruned every block after an outage

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** A validator that read another node's archive raised its first height above all its blocks. Once that archive was lost, no validator had a receipt.

**Cause.** That of [the observer](archived-gap-deletes-retained-blocks.md): an archived gap pruned the stored blocks below it.

**Fix.** The same.

**Test.** Storage `archived_gap_is_skipped_only_below_every_stored_block`.
