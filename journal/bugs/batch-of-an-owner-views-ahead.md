# A validator dropped an honest batch because it was five views behind

Found by the simulator as `honest-batch-refused`: `overtake`, seed 13030520, 4 validators, and `chaos`, seed 12029903, 7 validators, 60 views. They were two of about 62,000 seeds.

## Cause

A batch's index names its owner's view, and a receiver dropped an index that was over 4 views ahead of its own. That assumed that 5 views take longer than Δ.
But skipped leaders, or hostile ones that propose at once, end a view in one round of votes. In the first run, a quorum of close validators passed five views in about 50 ms.
The dropped batch could still be fetched once it was available, so the cost was latency.

## Options

| Option | Verdict |
|---|---|
| Raise the limit of 4 views | Every report would bind its sender for longer, and so would the wait of a validator that has lost its disk. |
| Excuse a receiver that is behind in the check | It hides a breach of invariant 4. |
| Let the batch wait for the view | Chosen. It equals a later delivery, so no argument about leases changes. |

A batch or shard that is up to one lease further ahead now waits in the inbox, within its lane's limits on count and memory. It is not verified, stored, forwarded or reported before its view allows that, unless it becomes available.

## Test

`batch_of_an_owner_that_is_far_ahead_waits_for_the_view`.
