# A clock that was behind at the start failed honest views

`sim run --scenario chaos --validators 7 --views 60 --seed 8000133` reported `honest-leader-failed` at 38414a45. I first suspected the lanes, because two validators endorsed no cut.

## Cause

Those two had started with clocks a year behind, 32 s after the last block. The correction exceeded the step budget, so their witnessed time continued from that block, and was 34 s behind the others'.
A voter accepts a later time from f + 1 peers only once blocks have stopped for 30 s. By their witnessed time the last block was new, so they refused every honest proposal for another 30 s.

## Fix

A start with a clock behind block time says nothing about the age of the last block. Such a validator accepts the time of f + 1 peers at once, if its own wall clock shows it too. That ends when a block or the operator first agrees with its clock.

Extending the exception to every validator that has seen no block since its start would be simpler. But a validator with a correct start would then follow a wrong step that it can recognize.
So a clock that starts at the last block's time, and is corrected by over 150 s, still waits those 30 s.

The tests are `clocks_that_started_behind_block_time_…` and `corrected_clocks_that_block_time_has_confirmed_…`.
