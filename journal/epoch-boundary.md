# The epoch boundary

## Problem

The members, their keys and every parameter were fixed at genesis. A bank could not join, and a leaked key counted toward f for ever.
Every component of the validator is sized by n and names peers by position, so the question was where a change of n should enter.

## Options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Make lanes, tally and consensus each aware of epochs | Every vector and every running job would need a rule for the switch. |
| Restart the process at the handover | It reopens 298 connections, rebuilds the duplicate window from disk and drops waiting clients. |
| Keep `Validator` for one epoch, and put a manager around it | Chosen. The old machine finishes its jobs and writes, and hands over only its log and its unanswered submissions. |

Draining first means that no job or sync count needs an epoch tag. The hostile behaviors wrap a `Validator` too, so they ran in later
epochs with one change: they must ignore other epochs' blocks. In epoch 0 the manager adds a binary search and a queue move per message. Later epochs add 3 bytes and one allocation.

## Smaller decisions

- **The epoch starts at bit 36 of a view.** A batch index is the view shifted by 16, so bit 40 would have left 255 epochs. Bit 36 leaves 4,095, of 21 years each at 100 views a second.
- **Signing domains do not name the epoch.** The view already does. Only identity signatures gained it, because a stored vote has no view, and its new share would convict an honest member under the old keys.
- **Messages carry their epoch.** Without that, a stored vote from the other side of the boundary looks like an invalid share, and a batch like one from the wrong lane.
- **Reports of a package are not lane statements.** Those expire with leases, are sent once, and come only from current members. A package can wait for days, and joiners must speak about it.
  Reporting at f + 1 reports plays the part of the echo.
- **Validators check history, and operators do not.** A joiner cannot connect before a package exists, so it cannot have the history when it signs. It follows the log after submission, and the handover waits for it.
- **The clock state ends with the lane count** after epoch 0. It sits behind the lanes in a block, and storage and clients know only the n of genesis.

## What failed

| Found by | Fault | Fix |
|---|---|---|
| 2 of the first 200 seeds | Only a departing member formed the handover's certificate. The next members learned the configuration from it, but download blocks only from each other, and stalled for ever. | The handover carries its whole block. |
| Reading that trace | "Prepared" first meant "has the duplicate window". Quick changes could then remove every holder of older blocks. | It requires all retained history. |
| 14 of 600 seeds | A follower waited 1.5 s for batches that it never gets. Under the short interval it kept falling behind, and each time withdrew its claim, which restarted the wait for a quorum. | Followers download at once, and the claim stays. |
| 2 of 2,000 seeds | A follower called itself whole from the certificates that it happened to know. | Only a quorum confirms a height, so a follower is never whole. |
| About 9 of the first 200 seeds | The scenario drew a member without a share beside f hostile ones. The change rightly never activated. | Such a member counts toward f. |

The first two schedules against the rule for lost state caught nothing. In one, the new epoch made a block durable, so the victim had erased its old share and could not
recover in the old epoch. In the other, its certificates moved the new epoch past its forgotten votes. The attack needs six joiners beside four founders,
so that both epochs have a quorum, and then yields a finalize and a nullify vote in one view.

## Cost

Simulated, with 150 validators, 1,000 transfers a second and five members replaced. One run each, with `[[changes]]` at the given offset into the block interval.

| Handover | p99 latency | Highest latency |
|---|---|---|
| None | 1,289 ms | 1,334 ms |
| At 200 ms | 1,286 ms | 1,330 ms |
| At 500 ms | 1,289 ms | 1,358 ms |
| At 900 ms | 1,374 ms | 1,574 ms |

## A stop between a handover's block and its record

A sweep at four validators (`interrupted-handover.toml`) stopped three of them just after the handover's block was durable, and before its epoch record was. The fourth was wiped.
Only a newly durable block began a handover, and no peer could announce the new epoch. So the old epoch finalized views for ever, and sequenced nothing.
I first suspected that run's undeclared rollback. A start now treats its latest stored block like a newly durable one.

## Validators that are behind

Every peer message names its epoch. A validator that sees a later one fetches and verifies the latest handover, and catches up. It is a follower until it has that epoch's share and protocol version.
It also fetches the handovers between, because blocks hold only their digests. So `epochs.log` is not ordered by epoch.

## Peer access

Peers are authorized by identity key, because rival changes can assign member ids differently.

| The identity is listed by | It may |
|---|---|
| The current epoch, or a pending change as a member's next identity | Take part |
| A pending change, as a joiner | Read the log, fetch packages and claim to be prepared |
| Only the previous epoch, under rule 9 | Read the log up to the handover |
| Only the validator's own key files | Prove a later handover |

The last row serves a validator whose known members have all left.
A member that was removed while offline asks the peers that refuse it for a *departure notice*: the handover that removed it. A peer answers at most every 5 s, once a later block is durable. The member verifies the notice, and erases its secrets.

After damage to `epochs.log`, a validator may not know who was removed. Until the handover arrives, it serves blocks to no peer, and admits only its own bank's [clients](../docs/operate/reconfiguration.md#the-clients-of-a-removed-member).
