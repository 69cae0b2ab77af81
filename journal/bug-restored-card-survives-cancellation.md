# A restored card survived a cancellation

A model that followed other models' unproven leads found it in release 0.3.0.
After a restore of the backup from after `card`, a cancellation erased only the renamed copy of the secret. The other copy yielded the cancelled share, and served a second change.

## Cause

Only a card's file name recorded its use, and the backup had the earlier name.

## Fix

The first `step` also writes a public record to `used-cards/`, which is never erased and takes precedence over the name.

Comparing the secret with the used copy would fail once that copy is erased. Erasing every unused card at each change would destroy the spare cards that other members hold.

## Cost and limits

One small file per used card. A backup from before the first `step` that is restored to an empty directory equals the files of a member that never stepped. That card stays
until the next resharing, so the operations guide now asks for a backup after that step.

## Tests

`restored_copy_of_a_used_card_serves_no_other_change_and_is_erased`. `known_issue_card_that_is_restored_to_an_empty_directory_is_erased_by_a_cancellation` is expected to fail.
