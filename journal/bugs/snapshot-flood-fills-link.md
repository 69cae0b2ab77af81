# Unrequested snapshots filled a validator's link

Found by a model that tested attacks on 150 machines, on 0.3.0.
49 peers sent one validator 123 MB/s. With their votes withheld, the p99 rose to 3.7 s.

## Cause

A validator read up to 128 MiB/s of bulk data from each peer, because one limit covered both live data and downloads.

## Fix

The transport now remembers its requests. Their answers are free, and everything else shares a limit that follows from what an honest peer sends: 1.8 MB/s at 150 validators.
An answer without a request counts eight times. A requested snapshot counts once, because its sender can cause the request.

A penalty for snapshots alone would have moved the attack to repeated batches, which honest peers also send. One limit for all peers together would let hostile ones use it up.

## Results

Seven real processes ran with a budget of 4 MB/s, two attackers, and links of 64 Mbit/s set by `tc`. In three runs each, the victim received 7.3 to 7.9 MB/s under 0.3.0, and 0.8 to 0.9 MB/s with the fix.
The machine was too busy to compare latencies.

## Cost, and what remains

Answers to a validator's earlier process count eight times, which can delay that peer's data after a restart.
With other messages, 49 peers can still send 87 MB/s of bulk data and 44 MB/s of control messages, which together exceed 1 Gbit/s. Nothing at the receiver stops a host that ignores TCP's window.

Lower limits for each peer cannot close that gap. A link of 1 Gbit/s carries about 117 MB/s of payload, and honest lanes are guaranteed 101/150 of the 64 MB/s budget, or 43 MB/s. That leaves 1.51 MB/s for each of 49 peers, before any honest vote.
A busy honest peer can need as much: 0.92 MB/s of whole batches, 0.43 MB/s of forwarded shards and 0.15 MB/s of statements. Trimming the limits by 5% would pass the test and still leave no room for honest data, so they are unchanged.
A fix needs a fair share of one limit for all peers, which was not built. Until then, a link needs about 1.6 Gbit/s to be safe from this.

The control limit was later halved, which leaves 109 MB/s. A shared limit was then worked out, and still not built. Beside 22 MB/s of hostile and 15 of honest control messages, bulk data has 80 MB/s.
If honest lanes use their 43, a fair share is 0.76 MB/s for each peer that asks for more. An honest peer needs 0.86 for its guaranteed lane and its forwarded shards, so the limit would cut it too, also on a faster link.
A fix must instead charge a peer more for the data that the lanes discard, which the transport does not learn.

## Tests

`hostile_peers_cannot_fill_a_link_within_their_limits`, which covers the bulk channel, `unrequested_answer_delays_the_next_read` and `requested_answers_do_not_count_toward_the_rate_limit` in `morrow-node`.
`known_issue_hostile_peers_leave_a_link_the_guaranteed_rate_of_honest_lanes` is expected to fail.
