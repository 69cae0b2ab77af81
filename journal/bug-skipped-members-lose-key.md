# A dealer can cheat skipped members, and the group key is lost

A model's review of changes of members found it, and the documents of release 0.3.0 admitted it.
With seven members, one dealer gives a skipped member an invalid share, and two hostile members sign and then leave. Four honest shares remain, and signing takes five. This is open.

## Cause

Only its recipient can check an encrypted share, and the threshold is n - f, so every honest share is needed once f members leave.

## Why the present dealings allow no fix

Take two runs. In the first, a member is hostile and silent, and all dealings are valid. In the second, it is honest and late, and one dealer has encrypted noise to it.
The others cannot tell the ciphertexts apart, or the encryption would be broken. They must be able to finish the first run, or one member could block every change. So they finish the second too.
The honest members then know n - f - 1 points of that dealer's polynomial, which has n - f coefficients, and no repair among them yields another. No rule on these messages helps.

| Option | Result |
|---|---|
| Never skip | It is the default. As the only choice, it lets one member block every change. |
| Keep the old shares until each skipped member has confirmed | One silent member then suspends all erasure, and a quorum of retired shares forges receipts. The network also cannot return to a retired sharing. |
| Publicly verifiable encryption, or a bivariate sharing | Either would fix it. Both replace the dealing with new cryptography, which [the ceremony's design](key-ceremony.md#absent-members) left for a separate analysis. Neither was built. |

## Cost and limits

A change or first ceremony that skips k members tolerates f - k hostile ones until those members have their shares. Skipping takes a decision of a quorum, and the commands print that bound.

## Tests

`known_issue_honest_members_keep_a_quorum_of_shares_although_one_is_skipped` is expected to fail.
