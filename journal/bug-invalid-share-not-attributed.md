# Some invalid shares are not attributed

Found by a model that tested the journal against the promises, on 0.3.0. **This bug is open.**
P5 excepts only votes that are over 8 views late. An invalid share for a subject with under f + 1 signers is not attributed either.

## Cause

Such a subject can get no certificate, so its shares are never checked. They cannot enter a certificate or stall a view.

## State

Nothing was tried yet. Checking each would cost one pairing for every hostile vote, so it needs a budget.

## Test

`known_issue_invalid_share_for_an_unsupported_subject_is_not_attributed` in `morrow-core` is expected to fail.
