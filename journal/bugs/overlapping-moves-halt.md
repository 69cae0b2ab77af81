# Two overlapping moves halted the network

Found by a model that tested the core on real processes. One of four validators was moved to a copy of its data directory, and a second as soon as the first was ready.
Both then abstained for ever, and their reports named no remedy.

## Cause

A validator that had set its vote floor answered as an intact one, although it did not vote yet. The second one therefore set a floor too, and no quorum was left to pass either.

## Fix

A validator answers as recovering until the network has passed its floor. Of more than f overlapping losses, the last therefore stays in recovery.
While it abstains, a validator also asks all peers again. If it and the recovering ones leave no quorum, it returns to recovery. It then counts as a clean copy, as any log with a floor would after a move.
[Such copies resume by themselves](moved-devnet-never-resumes.md). A validator that has lost state in another way, and has no floor, gets the report and the procedure for more than f.

The first version remembered in memory whether the floor came from a copy. A model that tested it halted the network by restarting the abstaining validator while two others were moved.

Hostile peers can keep an abstaining validator in recovery by false answers, as they already could by silence. They cannot return one that votes.

| Rejected option | Reason |
|---|---|
| Lower the floors | A forgotten finalize vote could be contradicted. |
| Return to recovery after a timeout | With long block intervals, each return would raise the floor before the network passed it. |
| Fail `/readyz` while abstaining | It does not help a loop that waits for nothing. |

## Cost

The first validator returns to recovery at least 6 s after it set its floor, and blocks resume 30Δ later. That uses one of the epoch's recoveries.

## Tests

`blocks_resume_after_a_move_while_f_moved_validators_abstain`, `blocks_resume_after_moves_beside_a_restarted_or_wiped_validator_that_abstains` and `wipe_while_f_validators_abstain_is_reported_as_a_loss_of_more_than_f` in `morrow-core`.
