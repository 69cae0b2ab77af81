# Moves across a handover halted the network

Found by a model that tested the promises with recorded histories. No release had this bug.

## How it showed

One of four validators was moved to a clean copy, and entered the next epoch while it still abstained. A second was moved before the first had recovered there.
Both reported a lost vote log without end, although [clean copies resume by themselves](moved-devnet-never-resumes.md).

## Cause

A validator whose floor the network has not passed must recover again in the next epoch. The handover recorded that as a plain loss, so the validator no longer answered as a copy.
The [fix of overlapping moves](overlapping-moves-halt.md) had covered only the case within one epoch.

## Fix

The handover writes `CopiedLog` instead. The validator still casts no vote until it has recovered. A copy resumes only in the views of a new recovery, after every validator has answered, so it contradicts no forgotten vote.
The simulator's record of lost votes treats both records alike.

## Cost

None. As within an epoch, a wiped validator that has set its floor counts as a copy too.

## Test

`validator_that_abstains_at_a_handover_still_answers_as_a_clean_copy`.
