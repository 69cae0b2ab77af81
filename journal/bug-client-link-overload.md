# A client that fills its own link sheds nothing

Found by a model that tested recorded histories against the promises, on 0.3.0.
At 20 times the capacity of its link, a client got 3,100 receipts in time for 22,300 ordered transfers.

## Cause

Shedding starts only after `busy` answers, and transfers stay queued for the link after their timeout.

## Fix

The queue was in the buffers of HTTP/2 and of the kernel, where nothing can be recalled. `SendQueue` now passes 16 KiB at a time to a connection, once the socket has taken the previous part, and
`TCP_NOTSENT_LOWAT` keeps the kernel's share small. What waits for 3Δ counts as `busy`, so pacing, spreading and shedding apply unchanged. In one run of the same case, on a busy
machine, 17,604 of 18,770 ordered transfers had their receipt in time. At half the link's capacity nothing was refused.

## Options

Neither of these was built. A window that grows with receipts must start small enough for the slowest link, so every burst would take several blocks, and a censor could hold the window.
Acknowledgments in heartbeats would change the API, and 200 ms of this load already fill the link for 4 s.

## Cost

Requests are smaller. A burst that a connection cannot take within 3Δ goes to other validators. The unrecallable data grows with the number of listed nodes.

## Test

`excess_over_the_capacity_of_the_own_link_is_shed` in `morrow`. The earlier expected failure modeled lanes that never refuse, and had no link.
