# A client that fills its own link sheds nothing

Found by a model that tested recorded histories against the promises, on 0.3.0.
At 20 times the capacity of its link, a client got 3,100 receipts in time for 22,300 ordered transfers.

## Cause

Shedding starts only after `busy` answers, and transfers stay queued for the link after their timeout.

## Fix

The queue was in the buffers of HTTP/2 and of the kernel, where nothing can be recalled. `SendQueue` now passes 16 KiB at a time to a connection, once the socket has taken the previous part, and
`TCP_NOTSENT_LOWAT` keeps the kernel's share small. What waits for 3Δ counts as `busy`, so pacing, spreading and shedding apply unchanged. In one run of the same case, on a busy
machine, 17,604 of 18,770 ordered transfers had their receipt in time. At half the link's capacity nothing was refused.

grpcio hides its sockets, so the Python client has a window that follows the receipts. A generator fed `submit_all` for 30 s through 1 Mbit/s, once for each cell, on a busy machine:

| Memo, timeout | Acknowledged of ordered, before | Window of twice the recent receipts | 1.25 times while they are late (chosen) |
|---|---|---|---|
| None, 5 s | 3,108 of 9,730 | 4,220 of 8,312 | 6,042 of 8,888 |
| 2,000 bytes, 5 s | 223 of 1,021 | 421 of 1,023 | 443 of 974 |
| 2,000 bytes, 60 s | 1,007 of 1,728 | 1,949 of 2,043 | 2,097 of 2,104 |

The first version counted a growing window as an overload, and shed 1,687 transfers on a free link.

## Options

Neither of these was built in Rust. A window that grows with receipts must start small enough for the slowest link, so every burst would take several blocks, and a censor could hold the window.
Acknowledgments in heartbeats would change the API, and 200 ms of this load already fill the link for 4 s.

## Cost

In Python, a burst above 256 KiB takes more than one block. In Rust, requests are smaller. A burst that a connection cannot take within 3Δ goes to other validators. The unrecallable data grows with the number of listed nodes.

## Test

`excess_over_the_capacity_of_the_own_link_is_shed` in `morrow`, and `test_transfers_beyond_the_window_are_not_queued_for_the_link` in Python. The earlier expected failure modeled lanes that never refuse, and had no link.

A model that tested the fix found that an exception in `submit_all` left its transfers in the window for good. Abandoned requests now leave it, which `test_exception_of_the_iterable_frees_the_window` tests.
