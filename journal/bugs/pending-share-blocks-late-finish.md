# A pending share kept a late member from its current one

A model that tested the ceremony and changes of members found it in release 0.3.0.
A skipped member finished the next resharing, which did not activate. `step` and `finish` then refused the channel of the current epoch, and with one more validator down no payment was possible.

## Cause

The oldest share counted as proof that its epoch had begun. After the erasure of the retired share, the oldest was the pending one.

## Fix

That test now applies only if the validator has stored no handover into the change's epoch or a later one. With one, the existing comparison of sharings decides.

## Cost and limits

After a wipe, the validator must first run and fetch the handover. The error says so.

## Tests

`skipped_member_keeps_its_new_identity_and_gets_its_share_beside_a_pending_one`.
