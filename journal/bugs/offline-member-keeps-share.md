# A member that was down at its removal kept its share

A model's review of changes of members found it, and the documents of release 0.3.0 admitted it.
Its peers refuse it, so it never learns of the handover. `morrow_retired_keys` was 0, and its status page blamed the firewall.

## Cause

Only a block after the handover starts an erasure, and a departed member may connect for only 50Δ.

## First step: a report

The share is now reported. If no quorum is connected, and more than f authenticated members have each ended three handshakes in a row per own identity, the validator sets the metric and logs what to do.
The status page mentions that message.

| Rejected | Why |
|---|---|
| Erase on those refusals | One honest peer that was wiped is in an earlier epoch, and refuses a later member too. With f hostile peers it would destroy a current share. |
| Admit departed identities for ever | It gives every former member, and each thief of its key, lasting access to the peer protocol. It would also not reach a machine that stays off. |

## Fix

The refused validator now asks each peer for a [departure notice](../../docs/internals/epochs.md#peer-access). That connection ends after TLS and one answer, so the departed identity never reaches the peer protocol.

The notice is the handover that removed the member, and genesis verifies it. A share must also outlive the handover until a later block is durable. That block's header would prove it,
but may be pruned, and the latest header would let a departed member watch the network's traffic. So a peer answers only if it has such a block, and the member waits for enough answers: more than f at first, and now more than 2f.

## Cost and limits

A departed member can fetch one handover every 5 s from each validator. Nothing reaches a machine that stays off. The operator must also delete the key directory of a validator that does not dial,
or of which at most 2f peers still have the address and the identity key that it knows.

## Tests

`member_that_was_down_at_its_removal_erases_its_share` has the assertion that was expected to fail before. `refused_member_that_has_not_left_reports_its_share_and_keeps_it` covers the report.
`removed_member_that_reaches_only_one_peer_erases_its_share` was expected to fail up to release 0.4.0.

## Notices of an abandoned branch

A model found by reading that notices skipped the branch check of other handovers. If a recovery had abandoned a removal, f hostile peers and one honest peer on that branch made a current member leave its epoch.
`notices_of_an_abandoned_branch_do_not_remove_a_member` shows that. The first fix counted no such notice. The driver, which erased on its own count, waits until the machine has entered a notice's epoch.
No test runs the driver against an abandoned branch.

A member whose log ended before the recovery, and which had no report of the new branch, still erased its share. An abandoned branch can have 2f reporters: f hostile ones, and f that missed the recovery.
So the machine and the driver now need 2f + 1 notices. `member_that_missed_a_recovery_ignores_its_abandoned_removal` failed before that.
The price is liveness: if f members are silent, the removed one only reports its share. [Erasure after an ordinary handover](abandoned-handover-erases-share.md) had the same fault.

The machine still counts notices that differ, and verifies only the one that it follows. One of the senders is honest and on the current branch, where a removal is permanent.
That also made the branch check unnecessary, which had [a fault of its own](abandoned-member-keeps-share.md).

## Why fewer peers cannot be enough

Take two runs in which a member was down, and then reaches the same f peers, which send the same certified removal. In the first, they are honest and the removal stands.
In the second, they are hostile, a recovery has abandoned the removal, and the share is one of the n - f that the network needs. The member has the same disk and the same messages in both.
So any rule that erases in the first run loses a current share in the second. A kept share is reported, and its operator can delete it; an erased one is gone.

## One notice is enough since release 0.5.0

Two things changed. A member that has installed a generation refuses an abandoned removal by its table alone. One that has not can still be shown that removal,
but it would also have erased its share had it been online at the handover. A generation must cope with that anyway, and now can, with a fresh key.

So one verified notice from any peer that refuses the member starts the erasure. The rule that peers without a share send no notice is deleted too.
What remains is a machine that stays off, or reaches no former peer. No message can reach it, so that is an assumption. Its share belongs to a retired key.
