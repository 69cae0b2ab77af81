# A repeated proposal kept a wrong time

`recover propose` keeps an earlier proposal that has one approval and differs only in its time, because members may have installed it.
If the proposer's clock was wrong, its own approval sufficed for that. The others refused the time, but the corrected proposer got the same id again. A model found this by reading.

| Option | Result |
|---|---|
| Replace every proposal with less than a quorum of approvals | Wrong: the proposer's copy of the channel can lack some. |
| Replace it whenever the two times differ by over the clock tolerance | Wrong: approvals can take hours. |
| Replace it if its time is ahead of the proposer's clock, or precedes the reports of f + 1 members | Chosen. Members refuse such a time. A new time that itself precedes those reports replaces nothing. |

`repeated_propose_replaces_a_wrong_time` tests an error of one hour in each direction. A proposer whose clock is wrong does not replace a correct proposal.
