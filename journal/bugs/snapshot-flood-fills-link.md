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

## Cost, and what remained

Answers to a validator's earlier process count eight times, which can delay that peer's data after a restart.
With other messages, 49 peers can still send 87 MB/s of bulk data and 44 MB/s of control messages, which together exceed 1 Gbit/s. Nothing at the receiver stops a host that ignores TCP's window.

Lower limits for each peer cannot close that gap. A link of 1 Gbit/s carries about 117 MB/s of payload, and honest lanes are guaranteed 101/150 of the 64 MB/s budget, or 43 MB/s. That leaves 1.51 MB/s for each of 49 peers, before any honest vote.
A busy honest peer can need as much: 0.92 MB/s of whole batches, 0.43 MB/s of forwarded shards and 0.15 MB/s of statements. Trimming the limits by 5% would pass the test and still leave no room for honest data, so they are unchanged.
A fix needs a fair share of one limit for all peers, which was not built. Until then, a link needs about 1.6 Gbit/s to be safe from this.

The control limit was later halved, which leaves 109 MB/s. A shared limit was then worked out, and still not built. Beside 22 MB/s of hostile and 15 of honest control messages, bulk data has 80 MB/s.
If honest lanes use their 43, a fair share is 0.76 MB/s for each peer that asks for more. An honest peer needs 0.86 for its guaranteed lane and its forwarded shards, so the limit would cut it too, also on a faster link.
A fix must instead charge a peer more for the data that the lanes discard, which the transport does not learn.

## The shared limit

An equal share fails because it counts the same for every peer at all times. So each peer now has a *guarantee* that covers what it must be able to send: its lane's guaranteed rate, plus one part in n of the total for the shards that it forwards.
Above that, it is read only while all bulk data stays within the total, which is 5/4 of the data budget. Honest peers alone stay below it. The lanes need not tell the transport what they discard.

| MB/s at 150 validators, in a model of the reads | Before | After |
|---|---|---|
| Bulk data of 49 hostile peers, while honest lanes use their 43 | 87 | 47 |
| With their 22 of control messages, and the honest 43 | 152 | 112 |
| With the 14 of hostile lanes' shards that honest peers forward | 166 | 126 |

The last row is still above the 117 of a link, and neither row counts honest votes and statements. A lower guarantee would cut an honest peer that sends whole batches while all other lanes use shards.

During a flood beside a high load, an honest lane that sends whole batches may get no more than its guaranteed rate at the flooded validator, on a link of any speed.
A model that tested the fix measured that on 19 processes with a budget of 3 MB/s. Six flooding members cut a busy lane from 32,000 acknowledged transfers to 22,300, which was still above its guarantee.

## Tests

`hostile_peers_cannot_fill_a_link_within_their_limits`, `unrequested_answer_delays_the_next_read`, `requested_answers_do_not_count_toward_the_rate_limit`, `peers_that_flood_together_share_one_bulk_limit` and those of `peer/read_limiter.rs` in `morrow-node`.
`known_issue_flood_leaves_a_link_the_forwarded_shards_of_hostile_lanes` is expected to fail.
