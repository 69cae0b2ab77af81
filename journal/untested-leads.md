# Leads from the fixes of 0.4.0

Models noted these while they wrote or tested the fixes. Each comes from reading the code or was seen without a known cause, and none is proven.

| Area | Suspicion |
|---|---|
| Members | The unit's `PrivateDevices` may hide a TPM from the sealing command. |
| Lanes | Under heavy contention for processors, an early form of the congestion window refused far more than no window. A distant validator may not catch up on very short blocks. |
| Latency | On an overloaded machine, builds without link-time optimization had up to five times the median of 0.3.0. On an idle one, equal builds were equal. |
| Storage | The transfer of the sender index has met liars only in a property test. Two further leads were [real, and are fixed](leads-of-stores.md). |

This was seen once, and has no test:

- A checker reported a false `/safez` at the instant at which a recovering validator became whole. It was [not reproduced](leads-of-stores.md).

These were refuted:

| Suspicion | Result |
|---|---|
| A `key_file` that links to the current share erases it. | A test shows that it does not. The [opposite fault](bugs/linked-share-survives-retirement.md) was real. |
| `reconfigure recover` fails after a change of members. | It worked on real processes after two changes. |
| An export during a backfill omits stored blocks. | It has all of them, and now warns. |
| Queued, cancelled calls outlive their deadlines. | grpcio does so against its own server too, unless its retries are off. |
| A failed epoch proof closes an honest stream. | Streams stayed open with `GetHandover` blocked. |
| An idle file with a short node list withholds receipts. | Not with lists of one to three nodes |
| A validator on a full core never catches up. | It did with 0.8 times the CPU time that the live load had used. |
| An export during pruning writes a wrong archive. | Four such exports failed cleanly. |
| Sealed keys do not survive an upgrade. | Eight upgrades from 0.2.0 and 0.3.0 worked. |
| An idle key with a pruned cursor stalls after restarts. | 13 of 13 paid, beside restarts, kills and pauses. The stall needs the loss of a quorum. |
| A forgotten vote raises a false twin. | None appeared in 27 recoveries. A recovery moves the views above every forgotten vote. |
| Heartbeats of a block stream have no rate limit. | By reading, `limit_heartbeat_rate` allows 100 a second. |
| `--assume-unpaid` misses a spelling that 0.3.0 sent under the same id. | By reading, not if the ledger lacks the id, which the flag now confirms. |

## Leads about clients and connectors that were tried

| Lead | Result on real processes |
|---|---|
| HAProxy lacks `abortonclose`. | [Real, and fixed](bugs/haproxy-repeats-abandoned-request.md) |
| A local user can bind HAProxy's abstract socket. | [Real, and fixed](bugs/haproxy-socket-leaks-token.md). It also exposed the hub's token. |
| PostgreSQL's errors 25P03 and of class 58 end the sink. | [Real, and fixed](bugs/sink-exits-on-server-settings.md) |
| A departed `--token-member` can read `/metrics`. | Fixed earlier: it gets 401 in `hub_of_a_removed_member_reads_no_later_block`. |
| 16,384 anonymous connections take up to 1.6 GB of a gateway. | [Limited earlier](bugs/anonymous-headers-fill-gateway-memory.md). 16,000 with large headers now took 639 MiB, and a payment succeeded. |
| A long line of a sealing command keeps 31 digits. | [Fixed earlier](bugs/long-sealing-diagnostic-logs-digits.md). Its script passes. |
| Java's gRPC has not met the header filter. | grpc-java 1.41 made 6,000 calls on one channel, with varying metadata and 1,000 cancelled streams, and none failed. Envoy was not available. |
| A full link queues about 32 KiB for each listed node. | Real, and a [known cost](bugs/client-link-overload.md). At eight times a link of 1 Mbit/s, the median was 1.7 s with 4 nodes and 5.7 s with 31, for 916 and 1,302 receipts, in one run each. |
| Rust finds the user `morrow` only in `/etc/passwd`. | Only read. A user from a directory service is refused, with an error that names `MORROW_SERVER_USER_IDS`. |

## Leads from the tests of release 0.5.1

Models that tested 0.5.0 and the fixes noted these. They come from reading unless stated, and none has been tried since.

| Area | Lead |
|---|---|
| Links | 49 validators with 6 attackers made 7 blocks in 520 s on four overloaded cores, amid 22,000 replaced connections. [The replacements were not the cause](leads-of-flow-control.md#replaced-connections). |
| Archive | After a restart while its store gave faulty answers, a validator said `pruned` for archived blocks. [Real, and fixed](bugs/unmounted-archive-answers-pruned.md). |
| Archive | A start on a full volume still uploads to an empty store, and so does an unpruned observer. A clock that is far behind lifts that hold. [Real, and fixed](bugs/step-one-defeats-empty-archive-check.md). |
| Keys | A joiner logged an error of its backup once. [Real, and fixed](bugs/joiner-logs-backup-error.md). |
| Simulator | Its guard committee has size 8 by default, and that of a new network 62. |
| Keys | Restoring an older key backup may let `backup_command` overwrite the latest one. [Real, and fixed](bugs/older-keys-overwrite-latest-backup.md). A missing `id-directory` link falls back to the older records of the key directory. [Read](leads-of-recoveries.md#leads-about-keys-votes-and-clocks). |
| Recovery | `recover rehearse` also runs if a directory holds a quorum of production keys. [Read](leads-of-recoveries.md#leads-about-keys-votes-and-clocks). |
| Votes | The vote serial covers neither `CandidateHeld` nor stored votes. [Read](leads-of-recoveries.md#leads-about-keys-votes-and-clocks). |
| Links | Resends in a long guarded view may approach a peer's control limit at 150 validators. [By calculation, hostile members alone cause at most 44% of it](leads-of-flow-control.md#resends-in-a-guarded-view). A hostile handover costs one pairing for each real link, once a second. |
| Relays | Address probes can evict live tunnels from a full relay, which is [real, and fixed](bugs/address-check-evicts-tunnel.md). Control tunnels may leave no slot for bulk ones, which is [real, and open](bugs/control-tunnels-fill-relay.md). With 150 processes and 50 relays on six saturated cores, up to 22 lanes had no receipt for 75 s. Seen once. |
| Proxies | A failed reload of HAProxy by `-sf` loses its inner socket until the next reload. [Real, and open](bugs/haproxy-reload-loses-inner-socket.md). |
| Archive | These three were real, and are fixed. [A wiped node took an empty bucket for a new one](bugs/wiped-node-beside-empty-bucket-answers-pruned.md), [an observer uploaded nothing during `--import`](bugs/import-begins-no-archive.md), and [a loopback endpoint became a proxy](bugs/loopback-store-becomes-proxy.md). |
| Recovery | A generation ignores `max_outage_seconds`. `approve` accepts false timestamps in a copy of the sender index. [Both were read](leads-of-recoveries.md#leads-about-keys-votes-and-clocks). One recovery with four damaged data logs stopped at a block that probably nobody had. |
