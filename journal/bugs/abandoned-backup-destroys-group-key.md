# A backup of an abandoned epoch erased every share

A model that tested the fixes of recovery found it, also in release 0.3.0. After a second loss of state, all members were filled from a directory of an abandoned epoch 1, although they had since reshared into another epoch 1.
`reconfigure recover` printed "Complete", and all four validators then erased their only share.

**Cause.** The command compared only epoch numbers. The [quorum that confirms an epoch](abandoned-epoch-erases-current-share.md) included members without a share of it.

**Fix.** `recover` refuses a stored epoch that is not earlier than the share's and has other shares. Only share holders count toward the quorum: peers that have sent a vote, a health query or a voter's heartbeat, and the member itself if it has the share.
Cards and the shares of failed changes are deleted by the same erasure, so they wait too. [Removed members](peers-without-shares-confirm-removal.md) needed another fix.

**Options.** Waiting for a new block would not do, because a peer with a longer backup supplies one.
The first version applied the rule only to members without the share, and let them count themselves. A member whose key backup had the shares of both branches would still have erased the current one.

**Cost.** A member keeps its retired share until it has heard from a quorum of share holders.
It still erases a current share if a quorum is hostile or was restored with both the data and the keys of the abandoned epoch. That epoch can then make blocks.
So did [a joiner](joiner-erases-current-share.md). Share holders are now [identified by their status](late-header-erases-current-share.md).

**Tests.** Core `member_without_the_share_of_its_epoch_erases_only_once_peers_vote_in_it` and `isolated_member_erases_its_share_only_once_a_quorum_is_in_the_next_epoch`.
On real processes, `recover_refuses_an_abandoned_epoch_and_resumes_below_it`.
