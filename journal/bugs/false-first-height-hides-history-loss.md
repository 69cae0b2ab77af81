# One false claim let `propose` remove the only holder of old blocks

**Found by** a model that tested changes of members of release 0.5.0 on real processes.

**Symptom.** A staying member reported `first_height` 1, and `propose` accepted the removal.

**Cause.** It took the lowest claim of any one member, and took the member's id from the answer.

**Fix.** f + 1 staying members must claim each height that a removed one may store. An answer counts only for the member that the node list names for its address.

**Cost.** A change that keeps at most f holders of a removed member's blocks needs `--allow-history-loss`.

**Test.** Ceremony `removal_needs_more_than_f_staying_holders_of_each_block`.
