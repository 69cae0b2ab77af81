# After a start on a full disk, a lost object was not uploaded again

**Found by** a model that tested the archive of release 0.5.0 on real processes.

**Symptom.** The node logged that it would upload the blocks again, uploaded nothing, and pruned them.

**Cause.** The start was told what it may prune by a raised `first_height` of the archive. That value stayed for the whole run, and exempted every lower block from uploads.

**Fix.** The start gets the height up to which objects were just verified. It is only the initial value of the verified set, which the first poll replaces.

**Cost.** Such a start first reads up to 2 GiB of objects.

**Test.** Storage `start_on_a_full_volume_prunes_only_verified_blocks_and_exempts_none_from_upload`.
