# Member records, and changes that validators carry out

## Problem

A count on 16 members gave 11 commands for each member and 10 serial exchanges in one key refresh, so 1,652 commands at 150. Each client lists 101 validators, and each of them pinned its certificate, so a renewal at every bank took 15,000 installations.

## One mechanism

A document has a topic, an author's key, a version, a bounded body and a signature. Each validator keeps the highest revision for each topic and author, and permits a topic only if the documents before it do: a proposal permits approvals, and a quorum of approvals permits ceremony messages.

These options were compared by calculation only:

| Option | Why not |
|---|---|
| Order documents in the log | Ledgers would have to skip them, a halted network could not change an address, and retention would prune them. |
| Authors broadcast | A dealer of 150 would queue 28 MB at once, and late members would still need repair. |
| Send random documents to a peer with another digest, as for proofs of misbehavior | The last missing one of 3,000 takes 3,000 sends. |
| Exchange lists of keys and revisions | About 200 KB for each exchange in a ceremony of 150 |
| **Send a digest, and let the peer ask with its 16-byte ids** | Chosen. An idle validator sends one digest a second. |

Proofs of misbehavior keep their own replicator. They have no author, and `/safez` counts their synced copies through health claims.

## Decisions

| Question | Decision | Reason |
|---|---|---|
| Is an author a member id or a key? | A key | Rival changes give one id to two joiners, and a next admin key must sign a record before its epoch begins. |
| Who owns a client certificate that two records list? | Only the member in its subject | With first come, or the lowest id, a hostile member shares a quota with its victim. Refusing both cuts the victim off. |
| Does an approval need a second signature as a document? | No. The package's signature authenticates it. | An HSM signs once. The signature omits the topic, so a skip statement must name the configuration that f + 1 members report, or old ones could fill an admin's quota. |
| Can a ceremony message be replaced? | No. Its topic has the digest of its body. | A dealer could withdraw a decided dealing from a skipped member. |
| Can a proposal be replaced? | Yes, but a ready member publishes it again. | One slot for each member bounds memory, and the change may activate anyway. |
| When does a round end? | When a quorum requests a later one. A member joins f + 1 requests. | Admins approve hours apart, so local timers would never agree. Timers exclude the member's own computing time. |
| Does each request get a new card? | At most one a day | A hostile member could otherwise fill key directories and key services. |
| How does a joiner take part? | `reconfigure receive` runs the same code over gRPC. | A validator cannot start without a share, and peers admit a joiner only once a package names it. |
| Who signs readiness? | The identity key or the admin key | The card already proves that the next admin key works. |

## What was not done

The file steps stay. A stopped network needs `card`, `step` and `finish`, and validators of 0.4.1 need `ready` and `submit`. `reconfigure rehearse` also uses them, because it must work while validators are stopped.
Refusing `--channel` on a running network was considered, and rejected. Scripts that follow the manual of 0.4.0 pass it to `propose`, `approve`, `ready` and `submit`, and must keep working.
It would also delete no code, because the same commands upgrade a running network of 0.4.1. For the same scripts, `status --json` still calls the key ceremony's stage `resharing`.
Validators do not repeat the check of the sender index that `submit` makes. Only `propose` and `/safez` make it.

## Measurements

All use `scripts/check-replacement` and a development build.
Each is one run of 31 validators and the load generator on four cores, which other builds shared. One member is replaced, and 10 are skipped.

| The 10 members | Load | Time | Documents at each validator | Slowest receipt |
|---|---|---|---|---|
| Paused | 1,000/s throughout | 501 s | 1.07 MB | 1.9 s of 558,000 |
| Paused | 2,000/s for the first 200 s | 391 s | 1.09 MB | 2.97 s of 400,000 |
| Resumed by a signal of unknown origin, and never approving | 2,000/s for the first 450 s | 629 s | 1.09 MB | 22 s of 900,000 |

Every transfer was acknowledged. The last run had a median of 13 s. Four cores are probably too few for 31 running validators, but no run without a change confirms that.

The guess that 200 s would cover a change was wrong, so the script now loads the network until the handover. In the first row, a validator's ceremony thread used 16 s of CPU time, replication 1 s and consensus 31 s.
The ceremony has the lowest priority, so it mostly waited for a core. It finished in round 0, although it took five times that round's timeout, because timers exclude computing time.

No run had 150 validators. The first ceremony's figures at that size are 30 MB and 33 s of CPU time for each member, and 446 s more to verify the shares of 49 skipped ones.

## Limits and timeouts

Each member has one record, one card and one proposal. After a quorum of approvals, it may publish 512 ceremony messages of 4 MiB in all. Those of the current group key are kept for skipped members.

The ceremony's timeout is 8 s plus 0.5 s for each member. A round lasts 3 to 12 timeouts, and ends when a quorum requests the next.
