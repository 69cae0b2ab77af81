# A member that was down at its removal keeps its share

A model's review of changes of members found it, and the documents of release 0.3.0 admitted it.
Its peers refuse it, so it never learns of the handover. `morrow_retired_keys` was 0, and its status page blamed the firewall.

## Cause

Only a block after the handover starts an erasure, and a departed member may connect for only 50Δ.

## What was narrowed

The share is now reported. If no quorum is connected, and more than f authenticated members have each ended three handshakes in a row per own identity, the validator sets the metric and logs what to do.
The status page mentions that message.

| Rejected | Why |
|---|---|
| Erase on those refusals | One honest peer that was wiped is in an earlier epoch, and refuses a later member too. With f hostile peers it would destroy a current share. |
| Admit departed identities for ever | It gives every former member, and each thief of its key, lasting access to the peer protocol. It would also not reach a machine that stays off. |

## Cost and limits

The operator must still delete the key directory. A validator that does not dial, or whose peers have all replaced their identities, sees no refusal.

## Tests

`member_that_was_down_at_its_removal_reports_its_share`. `known_issue_member_that_was_down_at_its_removal_erases_its_share` is expected to fail.
