# A restarted validator claimed every block while it lacked an acknowledged one

Found by the simulator on 0.4.0: `chaos`, seed 572215418, 4 validators, as `false-whole`.

## Cause

A validator is caught up once it has synced the heights that a quorum names. Each named the highest durability certificate that it had seen.
A quorum includes an honest *signer* of every certificate, but not a validator that has *seen* it. Here two signers had lost power before they stored the certificate, and a third was rolled back.
They confirmed height 4 to each other, although height 5 had receipts.

The first guess was a fault of the checker, which counts a validator as honest before its rollback. But the directed test needs no rollback, only a certificate that reaches one validator.

## Fix

An answer names the sender's finalized height, which covers its stored votes, and the validator's own counts too. A restarted validator has not sequenced its restored
finalizations at its first answers, so it adds one height for each such view. An overestimate only delays the confirmation until the next answer.

## Test

`restarted_validator_lacks_a_block_that_only_an_unreachable_peer_knows_to_be_durable`.
