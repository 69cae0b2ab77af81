# A partition at a handover gave 404 for a paid reference

A model that tested the clients and connectors found it in release 0.3.0.

## How it showed

Four members grew to seven. Two founders and a gateway were cut off after storing the handover, and before its certificate. With one hostile founder they formed a ready quorum of epoch 0, and the gateway denied a payment of epoch 1.

## Cause

A member reported the old epoch until it had the certificate, although its own stored vote could already have completed that certificate elsewhere.

## Fix

From the moment that a handover is final, which precedes the stored vote, a validator signs its status under the next epoch. Clients count that status only once they have verified the handover. Every quorum of the old epoch shares an honest member with the signers of the certificate, so none can confirm that epoch any more.

Repeating the gateway's read after an epoch's last block would have left expiries and a joiner's `finish` with the same window.

## Cost

During a handover, a signed status waits up to 2 s for it to become durable, so that an ordinary change causes no 503.

## Test

`member_that_has_finalized_the_handover_does_not_confirm_the_old_epoch` in `crates/morrow/tests/node/epoch_faults.rs`.
