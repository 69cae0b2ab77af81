# Some invalid shares were not attributed

Found by a model that tested the journal against the promises, on 0.3.0.
P5 excepted only votes that are over 8 views late. An invalid share for a subject with under f + 1 signers was not attributed either.

## Cause

Such a subject can get no certificate, so its shares were never checked. They cannot enter a certificate or stall a view.

## Fix

Once their round accepts no more votes, they are checked with the late votes, and one signer's budget pays: four checks, and then one every 10 s.
Checking at the round's certificate was rejected, because a slow validator would spend honest peers' budgets on votes that are still arriving.

Checking all of them is possible, but was rejected. Each subject needs its own hashes to the curve and its own proof, and [one proof](../share-arithmetic.md) alone takes 77 to 190 µs.
49 signers can invent 147 subjects in an ordinary view and over 3,000 in a guarded one, which makes at least 11 to 28 ms and 0.2 to 0.6 s. A whole honest view takes 12 to 29 ms.
They could cause that work for ever with valid votes, which name nobody, while an unchecked share has no effect.
So a sender that first spends its budget on valid votes for invented subjects is still not named. P5 states that limit.

## Cost

Hostile validators can cause about five more checks a second at 150 validators, at the lowest priority.

## Tests

`invalid_share_for_an_invented_subject_is_attributed` in `morrow-core`. `votes_for_invented_subjects_start_four_jobs_for_each_signer` replaces a test that expected no job.
`known_issue_invalid_share_beyond_the_budget_is_attributed` is expected to fail.
