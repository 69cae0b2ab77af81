# Leads from the fixes of 0.4.0

Models noted these while they wrote or tested the fixes. Each comes from reading the code or was seen without a known cause, and none is proven.

| Area | Suspicion |
|---|---|
| Members | A joiner that a pending change of an abandoned epoch lists counts members without shares before it erases. Departed peers still send notices. A quorum with key backups from before a handover can resume under retired shares. Without a majority branch, `reconfigure` takes the highest epoch. A leaving member that keeps all blocks may disable `check_sender_index`. |
| Recovery | Below a block that a quorum lacks, a block of an unrecorded fork can be stored. A validator that is cut off through a whole recovery makes no new survey. After moves or `reconfigure recover`, `/safez` named "blocks to fetch or sync" at equal heights. |
| Payments | `--assume-unpaid` cannot know a spelling that 0.3.0 sent under the same id. A file that has not seen a recovery can import a lost receipt before a current one. `submit` of an idle key with a pruned cursor had no result for 60 s after restarts, perhaps for lack of a quorum. |
| Clients | `Driver::finish_expiries` restarts its timeout after a change of epoch. With 150 listed nodes, a full link still queues about 32 KiB for each. Rust finds the user `morrow` only in `/etc/passwd`. |
| Lanes | Under heavy contention for processors, an early form of the congestion window refused far more than no window. A distant validator may not catch up on very short blocks. |
| Latency | On an overloaded machine, builds without link-time optimization had up to five times the median of 0.3.0. On an idle one, equal builds were equal. |
| Storage | The transfer of the sender index has met liars only in a property test. `timestamps.bin` has not been tried on real processes. |
| API | Java's gRPC and Envoy have not met the header filter. 16,384 anonymous gateway connections took 0.6 to 1.6 GB. |

These were refuted:

| Suspicion | Result |
|---|---|
| A `key_file` that links to the current share erases it. | A test shows that it does not. The [opposite fault](bug-linked-share-survives-retirement.md) was real. |
| `reconfigure recover` fails after a change of members. | It worked on real processes after two changes. |
| An export during a backfill omits stored blocks. | It has all of them, and now warns. |
| Queued, cancelled calls outlive their deadlines. | grpcio does so against its own server too, unless its retries are off. |
| A failed epoch proof closes an honest stream. | Streams stayed open with `GetHandover` blocked. |
| An idle file with a short node list withholds receipts. | Not with lists of one to three nodes |
| A validator on a full core never catches up. | It did with 0.8 times the CPU time that the live load had used. |
| An export during pruning writes a wrong archive. | Four such exports failed cleanly. |
| Sealed keys do not survive an upgrade. | Eight upgrades from 0.2.0 and 0.3.0 worked. |
