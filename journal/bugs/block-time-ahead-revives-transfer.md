# A generation revived a withdrawn transfer if block time had been ahead

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Validators ran 140 s ahead, and were recovered under correct clocks. The payer paid the lost reference with a new id, and the receiver later submitted the withdrawn transfer. The log had both.

## Cause

Approvals wait for ids to expire by the wall clock, but payers take ids from block time. The restored validators have never seen those blocks.

## Fix

A state file keeps each withdrawn id that outlasts the generation's start as the reference's attempt, also one that it knows only from the log.

## Cost

Those references wait for as long as block time was ahead.

## Limit

A copy that has never read the withdrawn block cannot know its id. Neither can a payer revoke two ids that it has already signed, one of which expired only by the withdrawn time.

## Test

`withdrawn_id_from_a_block_time_that_was_ahead_stays_the_only_one`.
