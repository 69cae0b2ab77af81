# Blocks stalled while clocks were behind by different times

Found by a model that tested the fix of block time on real processes.
With one of four clocks a minute behind and one an hour, gaps between blocks reached 36 s.

## Cause

Only the leader with the middle time could get a quorum, and the failed views raised the timeouts.

## A failed attempt

A leader proposed the earlier time of f + 1 peers if it knew one. That ended the gaps on real processes, but failed 2 of 150 simulated runs of `clock-step`: for up to 5 s after the
correction, an honest leader still proposed the old time, and was accused. It was undone, because that breaks a promise under correct clocks. Release 0.3.0 made no block at all in this state.

## Fix

The same proposal, but only in the first half of the ranks of a view of age 6 or more. Nobody is accused for such a view, and P4 needs only the second half.

## Cost

From age 6, each member of the committee queries all peers every 20Δ. While the clocks stay wrong, a block can take six views. The longest gap on real processes was 5 s.

## Test

`blocks_continue_while_clocks_are_behind_by_different_times` in `morrow-core`.
