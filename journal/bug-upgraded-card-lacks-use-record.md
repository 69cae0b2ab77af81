# A card that 0.3.0 used has no record of its use

Found by a model that tested the fixes of members' keys on real processes. **This bug is open.**
A resharing completed under 0.3.0. After the upgrade a member restored its key backup, and the card survived the resharing's cancellation.

## Cause

The use is recorded when the card's file is renamed, which 0.3.0 had already done.

## State

Nothing was tried yet. `step` could write the record for a card that is already bound. It needs a resharing that is open during the upgrade.

## Test

None of its own. `known_issue_card_that_is_restored_to_an_empty_directory_is_erased_by_a_cancellation` shows the same result of a missing record.
