# Departed members can fork the log through a member that missed the change

A model's review of changes of members found it, and the documents of release 0.3.0 admitted it.
It repeats with real processes. Member 4 replaces member 0 while member 3 is down and skipped. Copies of members 0 and 1 from before the change then run with member 3,
and certify blocks of epoch 0 above the handover's height. It is now a stated assumption.

## Cause

One hostile member, one departed member with its share, and one honest member that has missed the handover are a quorum of the old epoch. Certificates of all epochs verify under one key.

## Why no rule prevents it

Consider three runs of that network.

1. There is no change, and member 2 has crashed. Members 0, 1 and 3 must order blocks, because one fault is tolerated.
2. Member 3 has crashed, and the others replace member 0. The new epoch must order blocks, for the same reason.
3. Member 3 is honest and cut off from members 2 and 4. They see run 2. Member 1, and member 0 after its departure, show run 1 to member 3.

No honest member can tell run 3 from a run in which it must proceed, so both sides certify. Any fix gives up run 1 or run 2.

In run 3, member 3 has the disk, the clock and the messages of run 1, and members 2 and 4 those of run 2. The forgery needs only the keys that members 0 and 1 held before the change.
So the argument holds for any messages and any cryptography, also with one group key per epoch. It also holds if member 3 has dealt and signed `ready`, because in run 1 the change is then never submitted.

With n = 3f + 1, split the old members into f + 1 that keep their keys, f honest ones that are cut off, and f others. The first group forms a quorum with either of the other two.
Two quorums share at least f + 1 members, and an honest one stops at the handover, so f such keys cannot fork. The documented bound is therefore exact.

| Option | Result |
|---|---|
| The new epoch waits until 2f + 1 remaining members have entered it | It is safe, and gives up run 2: one silent member of four stops the network after the handover. |
| A member stops voting in the old epoch once it signs `ready` | It gives up run 1 whenever a change fails halfway, and a skipped member need not have signed. |
| A member's right to vote expires unless a quorum renews it | Members 0 and 1 renew that of member 3, as in run 1. |
| A departing member proves its erasure | It can copy the share first. |
| A member stops voting when f + 1 peers refuse it | In run 3 it reaches none of them. |

## Cost and limits

A departed member that keeps its share counts toward the f of its last epoch until every remaining member has left that epoch. Honest members now keep one less often:
see [restarts](restart-ends-departure-period.md) and [members that were down](offline-member-keeps-share.md).

## With fresh group keys

The three runs still hold, so member 3 still follows the fork. But the fork's blocks now have the [retired key](../fresh-group-keys.md), and nobody who knows the handover accepts them.
Member 3 stops, and names the fork, as soon as it learns of the handover. With an updated genesis file it never votes in the old epoch.

## Tests

`fork_of_an_old_quorum_does_not_verify_and_stops_the_member_that_followed_it` replaces the test that was expected to fail.
