# A backup from just after a recovery voted twice

Found by a model that tested the fixes of moves on real processes. Four validators were moved, and backed up between their recovery and its first block.
Later one started on that backup while another was moved. It voted again in the open view, and its peers recorded conflicting votes. No flag was used.

## Cause

When more than f vote logs are clean copies, each resumes once a recovery view follows its last block, because no forgotten vote lies that high. The backup already held such a view, from before the forgotten votes.
A second move of more than f validators before the first block had the same effect.

## Fix

A validator records the lowest certified view that it has seen from each validator, and from itself, since it lost its state. Only a recovery view above all of them lets it resume. Otherwise it needs a quorum of intact peers, or another recovery.

| Rejected option | Reason |
|---|---|
| Require the own recovery vote in this run | A quorum can finish before a validator's 30Δ have passed, and that validator would then abstain without need. |
| Use each peer's first answer | One false claim of a high view would make every recovery too old. |
| Ignore the f highest views | Those may be the only validators that were not restored. |

## Cost

A move of more than f validators between a recovery and its first block takes a further recovery. During any move of more than f, hostile validators can cause further ones by false views, down to the 8 that need the flag.
They could already delay that move for ever by silence.

`--accept-lost-votes` still trusts an earlier recovery. The flag accepts a contradicted vote.

## Tests

`backup_from_just_after_a_recovery_casts_no_vote_in_a_view_that_it_may_have_used` and `moves_between_a_recovery_and_its_first_block_resume_in_new_views` in `morrow-core`.
