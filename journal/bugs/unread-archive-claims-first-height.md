# A validator that could not reach its archive let `propose` remove the last holder of old blocks

**Found by** a model that tested changes of members of release 0.5.0 on real processes.

**Symptom.** `propose` accepted the removal without `--allow-history-loss`.

**Cause.** The status gives `first_height` 1 while the archive is unread, and `propose` took that as proof of every later block.

**Fix.** The status has `stored_heights`: the ranges on the disk, and those of an archive that works. `propose` compares ranges, so it also sees gaps. The check of the sender index uses the same heights.

**Rejected.** Changing `first_height` would let `--skip-pruned` skip blocks that exist.

**Cost.** A validator of release 0.5.0 is still judged by its `first_height`.

**Test.** Ceremony `removal_needs_more_than_f_staying_holders_of_each_block`.
