# A backup of an abandoned epoch erased the current share

A model that tested the operator's procedures found it. A recovery abandoned epoch 1, and the new branch reshared into another epoch 1. A member then started on a data directory from before the recovery.
It erased its current share within half a second, and only then exited for its abandoned blocks.

**Cause.** The erasure trusted the restored epoch, in which the current share looks like one of a cancelled change. Waiting for a quorum in that epoch is not enough, because a message names only the epoch's number.

**Fix.** A peer whose header conflicts with the log does not count toward that quorum. In a restored epoch, the quorum must also last for 10Δ, because a peer's first messages can overtake its header.

| Option | Why not |
|---|---|
| Wait for the end of the survey of branches | A relayed certificate ends it without a header. |
| Wait for a new block | A removed member gets none, and a hostile one can supply abandoned ones. |
| Keep rival shares of the same epoch | The secrets of every cancelled change would stay. |

**Cost.** An erasure that a restart interrupted takes 10Δ longer. The protection assumed that a connected peer's header arrives in that time. [That was wrong](late-header-erases-current-share.md), and the wait is gone.

This did not cover [a whole network in the abandoned epoch](abandoned-backup-destroys-group-key.md).

**Test.** Core `restored_epoch_erases_no_share_while_peers_are_in_another_one_of_its_number`.
