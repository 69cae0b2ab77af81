# A handover readmitted a revoked client

A model that tested changes found it. While a change of its admin key was pending, a member had two records. A revocation edited only the current one, and the handover switched to the other.

An ordinary publication still takes effect at once. It then fails, with instructions, if an approved change would replace it with a different record, or with none.

| Option | Why not |
|---|---|
| Refuse the publication | A revocation must not wait for the second key. |
| Copy the edit to the next record | The command lacks that key, and a validator that copied it would sign a thief's edit. |
| End the readiness when the two records differ | A thief of the current key could then block its replacement. |

Test: `next_record_inherits_nothing_and_never_silently_reverts_the_current_one`.
