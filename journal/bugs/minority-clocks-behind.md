# Blocks stopped while more than f clocks were behind

Found by a model that tested recorded histories against the promises, on 0.3.0.
Two of four clocks stepped 60 s back, and a transfer had no result after 30 s.

## Cause

The slow voters refused timestamps from their future, and the others refused a witnessed time over 30 s old.

## Fix

A voter cannot tell a slow leader from one that backdates, but it can ask. It accepts an earlier time that f + 1 peers report, of which one is honest. The network then behaves as it does with a quorum of slow clocks.
With at most f wrong or hostile validators, nothing changes.

Letting a voter ignore a backward step of its own clock would have kept block time right. It was rejected because a correction looks the same, so hostile leaders could have kept a wrong block time ahead for ever.

The cost is two peer messages, sent only after a refused time. Block time lags until the correction.

## Tests

`blocks_continue_while_half_of_the_clocks_are_behind` in `morrow-core`.
