# One hostile validator confirmed a wrong clock step

Found by a model that tested the documents against the promises, on 0.3.0.
`docs/operate/clocks.md` admitted that one validator could make block time take on a quorum's wrong step: after an hour or less by supplying ids of that time, or at once by leading after a stall of 30 s. It was not run on real processes.

## Cause

Ordered ids shortened the confirmation, and any lane can supply them. After a stall, a voter dropped its upper bound for any leader.

## Fix

Only a day confirms a step. The limit of 2^24 early ids now stops further early ids instead of confirming the step. After a stall, a voter accepts a later time only if f + 1 peers report it in answer to a `ClockQuery`.

| Other option (reasoned) | Why not |
|---|---|
| Count proposals of f + 1 different leaders | It takes hundreds of failed views at 150 validators. |
| Put the time into a periodic message | A message that a partition has delayed shows an old time, and would let a hostile leader backdate the next block. An answer to a nonce has a known age. |
| Never confirm a step | A correct step would misdate every receipt until the operators act. |

The cost falls on a correct step beyond the budget. Block time lags for a day instead of an hour, and payments stop at 2^24 early ids, unless the operators restart. That restart now takes n - f validators instead of f + 1.

## Tests

`only_a_day_confirms_a_step_and_the_jump_ages_no_block` in `morrow-types`, and `one_validator_cannot_confirm_a_wrong_step_after_a_stall` in `morrow-core`.
