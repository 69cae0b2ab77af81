# The status page gave wrong diagnoses

A model found it in release 0.3.0. A joiner that reached no peer showed no problem, and a validator with an old log called
prepared members unprepared. The page also blamed the local machine when most peers failed, and it showed the old margin for a few
seconds after a quorum is lost.

## Cause

A follower's diagnosis ignored its connections, and the list of preparations ignored the log's age. The page also used
`Map.groupBy` and `toSorted`, and reported their absence in an older browser as a validator that does not answer.

## Fix and options

A follower says when no peer is connected. An unready validator says only that it has not seen a preparation. The page uses
neither function.

One validator cannot tell a failed majority from a partition. But a peer that still answers shows that the machine has a network, so the page
now says "Probably local" only if none does.

The page kept saying that one more failure would stop the network until the stall was reported. It now says at once that no quorum is reachable.
A peer that is silent on an open connection still equals a slow one until a timeout, and a shorter timeout would show failures that are none.

## Cost

None.

## Test

`test_lost_quorum_is_shown_before_the_stall`, `test_joiner_and_departed_member_blame_no_network`, `test_page_needs_no_recent_browser` and
`test_failed_majority_is_not_blamed_on_this_machine`.
