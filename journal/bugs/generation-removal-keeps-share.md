# A member that a generation lacks never erased its share

A model that tested the operator's tools found it. The removed member started with the new genesis file, and logged that it had left. It then ran beside its peers with its share.

**Cause.** It asked for the notice of its removal only after a peer's refusal. A member that knows that it has left dials nobody, so nobody refused it.

**Fix.** Such a member asks for the notice every 5 s, until it has one. My first version still required a handover of the generation's epoch or later, which failed if an earlier change had removed it.

**Options.** Erasing on the genesis file alone would destroy a share that a rival generation may need.

**Test.** `member_that_the_generation_lacks_erases_its_share_once_a_peer_proves_its_removal`.
