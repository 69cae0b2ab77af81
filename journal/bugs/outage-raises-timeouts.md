# Hostile validators raised the timeouts during an outage

Found by a model that tested consensus with further attackers, on 0.3.0.
After a partition of one of 31 validators for 12 s, the last receipt came 7 to 11 s after the heal.

## Cause

The timeouts of a guarded view doubled with its age and rank. While an honest validator is absent, every certificate needs the coalition, which can so raise both.
Validators had to agree on the factor, because one's vote window must end 2Δ before another's close timeout.

## Options

| Option | Verdict |
|---|---|
| Alternate short and long timeouts by view or rank | The coalition stops at a long one until the outage ends. |
| Count only views that failed by a timeout | The coalition can let ranks time out, which reaches a factor of 4 to 8 in 12 s by calculation. |
| Limit the factor by measured round trips | They miss slow disks and large batches, and hostile peers can lower them. |
| Reset the factor when a peer returns | Alone it breaks P4: a hostile peer returns to only some validators, whose close timeouts then end within the others' vote windows. |
| **That reset, with a vote window that never grows** | Chosen. On a slow network, a quorum of `CandidateHeld` replaces the longer window. |

Without a budget, hostile peers could take turns at returning, and keep the factor at 1 on a network that needs more.

## Result

`sim run --scenario crates/morrow-sim/scenarios/raised-timeouts.toml --seed S --show events`, seeds 1 to 8, in seconds after the heal:

| | Before | After | With crashed validators instead of hostile ones |
|---|---|---|---|
| First durable block | 2.5 to 7.6 | 0.5 to 1.0 | Not measured |
| Last waiting receipt | 6.4 to 11.2 | 3.9 to 6.2 | 2.7 to 6.2 |

The target is the last receipt within 5 s, and the rest of the delay was the Rust client's. Honest validators refuse during the outage, and count as tried. Hostile ones hold the transfer.
After the outage, the client sends no copies for a while, because all validators were just full. One transfer therefore went to three silent validators in turn, for 1.8 s each.

After each timeout elsewhere, the client now asks the preferred validator again if that had refused for another reason than an overload. The last receipt then comes after 3.4 to 4.4 s, with 1 to 5% fewer requests.
Forgetting every refusal was rejected, because validators that always refuse could then keep a transfer among themselves. The Python client widens each retry anyway.

## Cost

One new message. On a network that is slower than Δ, a guarded view can take one more delay: with 10 honest validators and round trips of 400 and 1,000 ms, the longest gap went from 4.3 to 4.7 s and from 20.6 to 21.1 s.
On such a network each hostile peer can also restart the growth twice, and then once an hour.

No reset follows a peer's third return within an hour, or happens at a validator that could receive but not send. The old delay then applies.

## Tests

`timeouts_that_an_outage_has_raised_do_not_delay_the_next_block` and `receipts_follow_an_outage_within_five_seconds` in `morrow-sim`. `return_of_a_peer_resets_the_timeouts_at_most_twice_in_a_row` and
`late_candidate_of_a_scaled_rank_gets_a_vote_once_a_quorum_cannot_close_it` in `morrow-core`.
