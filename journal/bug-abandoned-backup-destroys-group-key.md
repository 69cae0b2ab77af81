# A backup of an abandoned epoch erased every share

A model that tested the fixes of recovery found it, also in release 0.3.0. After a second loss of state, all members were filled from a directory of an abandoned epoch 1, although they had since reshared into another epoch 1.
`reconfigure recover` printed "Complete", and all four validators then erased their only share.

**Cause.** The command compared only epoch numbers. The [quorum that confirms an epoch](bug-abandoned-epoch-erases-current-share.md) included members without a share of it.

**Fix.** `recover` refuses a stored epoch that is not earlier than the share's and has other shares. A member without the epoch's share counts only peers that have sent a vote or a health query in it.

**Options.** Waiting for a new block would not do, because a peer with a longer backup supplies one.

**Cost.** A skipped member keeps its retired share while fewer than n - f - 1 peers with a share talk to it.
It still erases a current share if that many peers were restored with both the data and the keys of the abandoned epoch, and so does a member that the abandoned epoch removed.

**Tests.** Core `member_without_the_share_of_its_epoch_erases_only_once_peers_vote_in_it`, and the refusal in `backups_from_before_a_resharing_resume_through_a_new_handover`.
