# A node with `signer` pruned the last copy of blocks that its store had lost

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** The store lost every object. An observer that read it pruned its copy a minute later, and reported nothing.

**Cause.** The coverage in memory only grew, and such a node ran no scrub.

**Fix.** Every node reads an object in full once its blocks are past the period, and retention prunes only such heights. Each poll lists them again until they are pruned. A node with `signer` also scrubs.

**Rejected.** A listing alone misses altered bytes. Removing damaged heights from the coverage would report repairable blocks as pruned.

**Cost.** Each node downloads each object once more, and a node with `signer` also scrubs at up to 1 MiB/s.

**Test.** Archive `damage_that_no_scrub_has_found_stops_pruning_also_after_a_restart`.
