# A validator did not start after the documented deletion of its damaged share

Found by a model that tested release 0.5.0 on real processes.

## How it showed

Once the retired share was erased, the start exited with "its directory holds no later keys".

## Cause

The member id came only from a share or a retained identity, although the card had the identity key.

## Fix

Without either, the start looks a card's identity up in the stored configurations and handovers. The validator then computes its share as a skipped member does.

## Cost

None. After a change in files, validators have no ceremony messages, so `reconfigure finish` with its channel is still needed.

## Test

`deleted_share_is_computed_from_the_card_after_a_restart` in `crates/morrow/tests/node/reconfigure/backups.rs`.
