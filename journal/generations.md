# Generations instead of branches

## The problem

Up to 0.4.0, a network that had lost more than f vote logs resumed in a *recovery view*, under the same signing domain.
Abandoned certificates stayed valid, so validators, clients, observers and payers each guessed the current *branch* from majorities and clocks.
74 of 369 bug entries mentioned branches, and 14 of 42 known issues concerned such losses. Runs on four real validators with default settings showed more:

| Action | Result in 0.4.0 | Now |
|---|---|---|
| Restore every validator's cold backup | Without a flag, an acknowledged payment was abandoned in 4 s. Two receipts verified for sequence 1. | No validator votes, and `/readyz` names `morrow recover`. |
| Leave `--accept-lost-votes` in the command line, and later empty three disks | A second log started at sequence 1. | The flag is gone. |
| Start backups from before a resharing, as a drill | Its receipt verified against production's genesis. | The backups do not resume. |
| Roll three validators back to snapshots, and start the fourth 3 s later | A fork, then a halt that was blamed on missing blocks | The three exit with "the log has forked". |

## Options

| Option | Why it lost |
|---|---|
| Patch each case | Each of the last fixes added a survey or a threshold, and a new known issue. |
| A branch id in the header | It changes the header that outside programs read, and abandoned receipts still verify offline. |
| Never reuse heights | Nobody knows the highest lost one. A jump breaks the gapless stream. |
| A counter as the id | Two restores of one backup choose the same number. |
| A new transfer domain too | The stored bytes of a kept payment become invalid, which invites a second payment. |
| Readers accept a generation automatically | Ledgers continue on withdrawn postings, and old admin keys can erase history. |
| **A signed document whose hash is the signing domain** | Chosen. [The manual](../crates/morrow-recovery/src/lib.rs) lists its rules, each with the naive variant that the simulator breaks. |

The cost: moving more than f validators at once now needs the procedure, and every reader must install a file.
The fault harness restarts its clients after `wipe-quorum`. Each repeats what was pending. Excusing those transfers instead left 4,200 of 4,500 without an outcome.

## Decisions within it

**The first block is an ordinary handover.** The document determines it, so epochs, storage, archives and the API needed no new case.
Its certificate could have been combined from files, as `reconfigure recover` did. That needs a second round through the channel after installation.
Signing it together with the approval would let hostile members see the first leader, and then withhold their approvals. So validators vote for it online.

**Stored votes are derived, not logged.** An approver must know the highest block that it voted for. Logging that would add a sync to every receipt, 0.4.0's data
lacks it, and a vote log that is newer than the blocks would demand a block that nobody has. Counting finalizations alone has that last fault too.
But a stored vote leaves only once the disk can sequence the block, so `prepare` walks the finalized proposals against the stored batches. Whatever it finds, the member can supply.
One gap had to be closed: a vote could leave before a *downloaded* predecessor was synced.

**The kept block is certified.** A document could also have named a sequenced block without a certificate, which would spare `--catch-up-to`. But nobody could then check its digest offline.
Certifying such blocks again in the new domain would void receipts that hostile members already hold.

**Reports were unsigned at first,** because whoever can forge a file in the channel can also delete it. That was [wrong](bugs/recovery-steps-trust-too-much.md): approvers see a deletion, but not a forgery.

**An approver can raise its limit again.** If it never could, one hostile approver that falls silent would leave a member with an uncertified vote no way but to abandon it.
So `install` repeats the check of `approve`, and only a member that has run it votes for the first block.

**Storage decides by proof.** A marker file for the directory's generation was the first idea. Its loss would have abandoned current blocks.
A block now leaves only if it verifies under an ended generation and not under the table. Segments are not rewritten: a truncation frame also holds through a rebuild of the manifest.
That made it safe to take back blocks that a read error had hidden, which needs no rebuild at all.

**A separate simulator driver.** The main one's checkers assume a single log without losses. The new one has no model of links or processors, and runs none of the adversary's behaviors.
Its generations keep their members and key; changes of both around a generation are tested only on real processes.

## What the simulator found

- A hostile report that *understates* its votes let `propose` pass over an honest member's uncertified blocks. That member refused, and a catch-up to the kept height changed nothing.
  The refusal now names `--catch-up-to` with the member's own height.
- A hostile report with a block of a later epoch, and without its handover, made every proposal fail. Such a block is no longer a candidate.

After those, 1,500 seeds with 4 validators and 300 each with 5 and 7 passed, with two disasters each. Of the first 60 seeds, each weakening broke:

| Weakening | Seeds | Weakening | Seeds |
|---|---|---|---|
| `resume-copies` | 7 | `vote-log-at-install` | 3 |
| `any-generation` | 34 | `reset-block-time` | 34 |
| `ignore-stored-votes` | 14 | `known-first-seed` | 58 |
| `follow-after-prepare` | 10 | | |

## Old logs

A log with 0.4.0's recoveries has abandoned blocks in the first generation's domain. On a log with three restores, 36 of 62 certified headers were abandoned.
Bounds on heights and views misjudged 6 of them, and with timestamps none. So the first generation lists such bounds for each segment.
Storage still reads the old recovery words, because a rebuilt manifest could otherwise bring back blocks that 0.4.0 abandoned.

## What no protocol avoids

- **An undeclared rollback of more than f validators can fork the log.** Their disks and messages equal those after a power cut, when they must proceed.
  Validators detect the fork when two chains meet. Across a gap of pruned or lost blocks, two certified headers in a possible order of views and times
  are exactly what an unforked log shows, so a validator can keep or fetch a block of the other side there. Refusing them would drop the last copies of valid blocks.
- **Backups from before a change of members** equal those of a network that failed before the change. The quorum now signs the member list explicitly.
- **A party that has heard nothing** of a generation sees only an outage, and believes the old one.
