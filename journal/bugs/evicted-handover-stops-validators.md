# The 15th recovery of an epoch stopped its validators

Found by a model that moved validators at random on real processes. After two moves of all validators, a change and 15 more moves, one validator exited as diverged and the others never became ready.

## Cause

A block lists 16 recoveries, and a block of an evicted branch counts as abandoned. Each validator compared its peers' last blocks with the handover into its epoch. Once that branch was evicted, every peer seemed to be on another one.
By the same rule, the peers' lists excluded that handover for a wiped validator, which could then never enter the epoch.

## Fix

An eviction alone no longer makes a peer conflict with the own handover. It also excludes no offered handover if that peer is in a later epoch. Observers, archives and clients already treated handovers so.
The height of the first recovery is never evicted, so a handover that lists another first height is still refused.

Comparing the handover only while it is above the tip was rejected, because a wiped validator would still have exited.

## Cost

A validator whose log ends before the first recovery can take an abandoned handover that precedes 15 later recoveries, if its peers are in a later epoch too. It erases no share, because no quorum claims that configuration.

## Tests

`peer_that_has_evicted_the_branch_of_the_handover_has_no_conflict` and `empty_log_accepts_a_handover_of_an_evicted_branch_if_its_peers_are_in_a_later_epoch` in `morrow-core`.
`download_of_an_excluded_handover_keeps_its_failures` checks that the failures add up, which lets the log jump past such a handover.
