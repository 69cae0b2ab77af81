# A wrongly signed transfer never got its outcome

Found by the simulator: `chaos`, seed 12012537, 7 validators, 60 views, as `unanswered-transfer`. It was one of about 13,000 seeds.

## Cause

A client awaits one attempt at a time, and sends copies to further validators once a transfer is delayed. It accepted `invalid` only as the answer to the awaited attempt.
Three of the seven listed validators had left the network and answered `busy`, and a fourth was hostile and silent. Those four got the attempts. The three honest members got the copies,
which also marked them as tried, and their `invalid` was dropped. The cycle repeated until the end of the run. A client with a timeout would have reported `unknown`.

## Fix

The client verifies the signature itself before it reports `invalid`, so it does not matter which request was answered. The answer to any open request now counts.
An unrequested answer is still ignored, because it would let a hostile validator cause signature checks without a limit. Receipts and `expired` already counted from every validator.

## Test

`invalid_counts_after_the_attempt_has_moved_to_another_validator`.
