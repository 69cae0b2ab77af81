# A voter that missed a recovery's certificates sequenced no further block

Found by a model that tested the core's promises on real processes. Two of five validators were moved. A third joined their recovery while it was cut off.
The other four notarized the recovery and finalized the next block, and one of them crashed before its stored vote. After the third returned, views were finalized, but no block became durable. No data was lost.

## Cause

A recovery vote stops sequencing until the validator holds a certificate of the recovery view, or downloads the next block. Peers resend no certificate below their latest finalization, and only durable blocks can be downloaded.
A moved validator that missed the certificates also cast no further vote.

## Options

| Option | Result |
|---|---|
| Peers resend the notarization. | Not built. The tally and the witness filter would both need a rule for a certificate below the finalized view. |
| Sequence the finalized child in spite of the vote. | Not built. A moved validator would never see the recovery, and so would not resume voting. The header filter would not learn of it either. |
| Take the finalized child as proof of the notarization. | Chosen. It reaches the same state as the certificate. |

## Fix

A validator has voted in view R to resume from its last block T. If it holds a finalized proposal whose parent is T in a view P ≥ R, it applies the recovery of view P.
The search starts above R, so a finalization of the abandoned views does not hide that proposal.
It waits while a download can supply the next block, because applying a recovery resets the download target.

## Why it is safe with f hostile members

1. A finalized proposal is notarized, so an honest validator has checked its ancestry. That validator held a notarization of T in view P. The proposal's digest covers T and P, so no member can alter them.
2. The validator then does only what it does on receiving that notarization. The finalization passes the same witness filter, so a replay from an abandoned branch gains nothing.
3. No fork: the vote promises to sequence no successor from a view below R. The tip's view rises to P ≥ R, and only proposals above it are sequenced. R is the highest such vote, so an earlier recovery cannot end a later promise.
4. No stored block is replaced: T is the last sequenced block, and applying a recovery drops only certificates above it.
5. No forgotten vote is contradicted: a copy still resumes only if it has seen every validator below P since its start.

The finalization and the proposals are in the vote log before the stored vote leaves, so a restart derives the same recovery.

## Cost

No message or format changes. A validator with an open recovery vote now fetches the finalized proposals above that vote.
[A finalization that blocks a recovery](late-finalization-halts-recovery.md) is another bug: there the notarization never forms.

## Tests

`voter_that_missed_the_recovery_certificates_sequences_the_next_block` and `copy_that_missed_the_recovery_certificates_resumes_voting` fail without the fix.
`recovery_voter_sequences_a_child_only_if_its_parent_view_reaches_the_vote` checks P = R - 1 and P = R. The two `*_does_not_hide_a_missed_recovery` tests add a hostile certificate.
