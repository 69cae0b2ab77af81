# A restored card survived a cancellation

A model that followed other models' unproven leads found it in release 0.3.0.
After a restore of the backup from after `card`, a cancellation erased only the renamed copy of the secret. The other copy yielded the cancelled share, and served a second change.

## Cause

Only a card's file name recorded its use, and the backup had the earlier name.

## Fix

The first `step` also writes a public record to `used-cards/`, which is never erased and takes precedence over the name.

Comparing the secret with the used copy would fail once that copy is erased. Erasing every unused card at each change would destroy the spare cards that other members hold.

A backup from before the first `step` that is restored to an empty directory has no record. But only spare cards need to outlive a change. An ordinary card now names the one epoch in which it is fresh,
its file name marks it as ordinary, and any handover erases it. The epoch is signed, so nobody can present an erased card as fresh.

## Cost and limits

One small file per used card. Ordinary cards must be written again if a change of parameters activates before their resharing.

If the record is lost, a used spare card equals an unused one, and stays until the next resharing. So does a card of release 0.3.0, whose name does not say whether it is spare.
Erasing either could leave an absent member without a share. The other members [refuse it in a second change](skipped-members-lose-key.md#a-second-cause).

No rule at the member can tell the two apart. Take a run in which its spare card served a cancelled resharing before the restore, and one in which the card was never used. The restored key directory is the same in both,
and so is the log, because a resharing that is cancelled before `submit` reaches no validator. In the second run the others may rely on the card, so it must stay in both.
Only other members' records differ, and f hostile ones must not be able to erase a card by claiming its use. The kept secret yields one share of the cancelled sharing, as the backup itself does.

## Tests

`restored_copy_of_a_used_card_serves_no_other_change_and_is_erased` and `card_that_is_restored_to_an_empty_directory_is_erased_by_a_cancellation`.
A test with a spare card was expected to fail.

## With fresh group keys

A cancelled change now has [a key of its own](../fresh-group-keys.md), which nobody has certified. A secret that yields one of its shares is worthless, so a cancellation erases no card, and no record of use exists.
A card's file name and the certified configuration decide its erasure, and a restore changes neither. `retired_card_that_a_backup_restores_is_erased` replaces all three tests.
