# A card that 0.3.0 used had no record of its use

Found by a model that tested the fixes of members' keys on real processes.
A resharing completed under 0.3.0. After the upgrade a member restored its key backup, and the card survived the resharing's cancellation.

## Cause

The use is recorded when the card's file is renamed, which 0.3.0 had already done.

## Fix

Before the validator erases a used card, it reads the secret and writes the missing record. Until then, a command that finds two copies of a card takes the used one.
A record is now named by the card's id alone, because a used card does not say in which epoch it was written.

Writing the record in `step` was the first idea. A member need not step again between the upgrade and the cancellation.

## Cost and limits

One more `unseal_command` per erased card. If that fails, the card is erased without a record.

## Test

`copy_of_a_card_that_release_0_3_used_is_erased_before_and_after_the_cancellation`.
