# Blocks stalled while clocks were behind by different times

Found by a model that tested the fix of block time on real processes.
With one of four clocks a minute behind and one an hour, gaps between blocks reached 36 s.

## Cause

Only the leader with the middle time could get a quorum, and the failed views raised the timeouts.

## Fix

A leader proposes the earlier time of f + 1 peers if it knows one that is over 30 s behind its own.

## Tests

`every_leader_proposes_while_clocks_are_behind_by_different_times` in `morrow-core`.
