# `--accept-lost-votes` during an automatic recovery halted the network

Found by a model that tested the fixes of moves on real processes. Two of four validators were moved, the second while the first abstained.
Both voted for a recovery, and were restarted with the flag before the others had joined it. No block became durable again.

## Cause

The first validator still had its vote floor on disk, and the flag lowered that floor. It then voted in the old views, although its recovery vote forbids it to sequence their blocks.
The finalizations kept the others from joining the recovery. [The fix of overlapping moves](overlapping-moves-halt.md) had made this state reachable.

## Fix

The flag lowers no floor while the validator's own recovery vote is open. The recovery view lies above the floor, so voting resumes with it.

Erasing the floor on the return to recovery was rejected. It would miss a validator that joins a recovery while it still abstains.

## Cost

None found. Such a validator could store no block of the old views anyway.

## Test

`blocks_resume_if_moved_validators_get_the_flag_at_any_stage_of_their_recovery` in `morrow-core`.
