# Leads from the fixes of 0.4.0

Models noted these while they wrote or tested the fixes. Each comes from reading the code or was seen without a known cause, and none is proven.

| Area | Suspicion |
|---|---|
| Payments | Two ISO dates that were made from one misread cell are paid as two. `--assume-unpaid` cannot know a spelling that 0.3.0 sent under the same id. An interrupted CSV file with both swapped dates may be refused when it is resumed. An idle file with a short node list may withhold stored receipts. |
| Clients | `Driver::finish_expiries` restarts its timeout after a change of epoch. Python's `is_overtaken` counts only timely receipts, so a silent validator may take an overload's excess. With 150 listed nodes, a full link still queues about 32 KiB for each. Rust finds the user `morrow` only in `/etc/passwd`. |
| Lanes | `saturate-withhold` with 16 validators, 2,000 transfers a second and 40 Mbit/s starved honest lanes in a simulation. Under heavy contention for processors, an early form of the congestion window refused far more than no window. One nearly full disk beside f stopped validators probably stops payments. Catch-up on a full core has not been run. |
| Latency | On an overloaded machine, builds without link-time optimization had up to five times the median of 0.3.0. On an idle one, equal builds were equal. |
| Storage | A failed merge of the index left its `.tmp` file once. A full user quota may bypass `free_space`. `archive verify` accepts an archive without any handover, as 0.1.0 and 0.2.0 wrote them. |
| Sender index | Its files are never scrubbed, so `/safez` can count damaged copies. `choose_heights` never fetches below a gap that all peers share. `check_sender_index` ignores holders that are down and gaps in an index. The transfer has met liars only in a property test. |
| API | Under 600 cancelled calls of grpcio, small connections got a few `PROTOCOL_ERROR`s. Go's and Java's gRPC, nginx and Envoy have not met the header filter. The memory of 16,384 unauthenticated gateway connections is not measured. |

These were refuted:

| Suspicion | Result |
|---|---|
| A `key_file` that links to the current share erases it. | A test shows that it does not. The [opposite fault](bug-linked-share-survives-retirement.md) was real. |
| `reconfigure recover` fails after a change of members. | It worked on real processes after two changes. |
| An export during a backfill omits stored blocks. | It has all of them, and now warns. |
| Queued, cancelled calls outlive their deadlines. | grpcio does so against its own server too, unless its retries are off. |
