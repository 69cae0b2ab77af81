# Durability fell behind finality without bound

Found by a model that tested the ceremony and changes of members, on 0.3.0.
With a block interval far below Δ, a restart lost one block's stored votes. From then on only 32 blocks became durable for each resend, and payments timed out.

## Cause

A validator dropped stored votes over 32 blocks above its durable height. A peer that was one block ahead sent such votes, and only a resend after 5Δ repeated them.

## Fix

Stored votes and certificates are kept up to 64 blocks ahead, and sequencing still stops at 32. If quorums need a validator, no peer is over 32 blocks ahead of it, so it drops no honest vote. Raising both limits would have kept the bug.
The margin within which a stored vote may belong to the previous epoch doubles too. The cost is up to 32 more rounds in the tally.

## Tests

`durability_catches_up_with_finality_after_lost_stored_votes` in `morrow-core`, which fails with the old limit.
