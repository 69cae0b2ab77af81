# A finalization during a recovery halts the network

Found by a model that tested moves on real processes. Two of four validators were moved in the middle of a view, while the disk of a third was stalled.
They voted for a recovery. The disk then released a finalize vote before the fourth had joined, and no block became durable again. No data is lost. It stayed open at first.

## Cause

A validator that has voted for a recovery stores no block of the old views, and one that knows such a block joins no recovery. With more than f validators on each side, neither side is a quorum.
That takes a finalization in the 30Δ between the first f + 1 recovery votes and the others.

## Options

None was built.

| Option | Why not |
|---|---|
| The voters store the block after all. | They cannot rule out that hostile validators complete the recovery, and it would abandon an acknowledged block. |
| The others join after all. | They have voted stored, so hostile voters could complete that block's durability certificate. |
| The others join without their own wait. | That only shortens the window. With `--accept-lost-votes`, it halves the time in which a survivor can supply acknowledged blocks. |
| Every validator promises to ignore that recovery view. | It looks sound, but needs a new signed message and its own rules for restarts. |

## Remedy

The voters restart without their vote logs and with `--accept-lost-votes`, as [the operations guide](../../docs/operate/recovery.md) says. They then store the block. That worked in one run on real processes.

## Tests

`known_issue_blocks_resume_after_a_finalization_during_a_recovery` is expected to fail. `recovery_that_a_finalization_has_blocked_ends_without_the_vote_logs_of_its_voters` runs the remedy.

**Later.** [Generations](../generations.md) removed the cause, and replaced the tests named here.
