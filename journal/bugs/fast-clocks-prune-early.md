# Fast clocks pruned blocks early

Found by a model that tested the documents against each other, on 0.3.0.
`docs/operate/clocks.md` guaranteed only a quarter of the retention period under fast clocks and the short block interval. It was not run on real processes.

## Cause

Block time followed a fast wall clock without limit, as a series of [small steps](small-clock-steps.md). Only the count of blocks bounded the age, and the short interval makes four times as many.

## Fix

A fast wall clock now gains at most the step budget on the monotonic clock. What a confirmation adds is a jump, which ages no block. So the period is short by at most 150 s, and only during the short interval.
Adding the budget to every period was rejected, because it would multiply a period of a few minutes.

If a quorum's monotonic clocks run fast too, every timer and reading is that of a correct network, so no rule can notice.

## Tests

`small_steps_and_fast_clocks_share_one_budget` in `morrow-types`, which checks the retention time at up to 26 times the true rate.
