# A confirm round in guarded views

## Problem

In 0.4.0 a validator voted for a rank's candidate if it arrived within 3Δ, and closed the rank at 5Δ. Votes did not split only because of those 2Δ, so all validators needed the same timeouts.
[Measured timeouts](measured-timeouts.md) differ at each validator.

## Options

| Option | Result |
|---|---|
| Agree on a timeout in each block | Not built. No block is final when the timeout is too short. |
| Confirm only ranks with doubled timeouts, as 0.4.0 did | Two ways to vote, and the first six ranks waste a candidate that takes over 3Δ. |
| **Confirm every candidate** | Chosen. A prototype had p99s of 1,605, 1,746 and 1,513 ms at 150 simulated validators, against 1,605, 1,680 and 1,498 without it. |
| Guard every view | An earlier model gave a first-minute p99 of 3,690 ms instead of 2,300. |

An honest rank takes one more delay, and a hostile one 2Δ less. The prototype listed honest members in 49 of 500 runs on links of 0.88Δ with the old deadline of 5Δ, so it is now 6Δ.
The scenario `slow-links` had no violation in 300 runs each at 4 and 7 validators, with 485 guarded views.

## Departures from the prototype

- It nullified at once when a finalization ended a guard whose rank 0 was closed. That also fails a block for which everyone has voted, so only validators without a vote do it.
- Confirmations are resent. Every rank then ends, so the limit on a whole guarded view is deleted. So is the timeout after a quorum of votes, which served only split votes.

## Wrong guesses

Four tests that remove a rule stopped failing, although only one rule had become less necessary. Three attacks had to send confirmations, or release the candidate earlier.
With the join at f + 1 close votes, no attack failed a view when closures were not forwarded. The argument still needs forwarding for its skew of Δ, so it stays.
