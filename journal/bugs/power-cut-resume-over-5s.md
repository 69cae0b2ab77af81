# The first view after a power cut always failed

On 150 machines, receipts stopped for 10 and 12 s at a power cut of all validators. The processes started after 3 to 4 s, and the first new block took 3 to 5 s after the votes had resumed, for an unknown reason. A model that read the journal listed it.

**Cause.** A validator sends its proposal, `Ready`, its restart queries and its clients' batches as soon as it starts, and the transport dropped messages to peers without a link. The simulator's links are open at once, so it never showed this: 150 simulated validators with 49 withheld votes had a receipt 0.45 s after their start.

- `Ready` was repeated only after five to ten delay estimates, and the proposal never. So the first view waited, and then timed out.
- Each lane's first batches, which hold the clients' backlog, waited for a probe and a retransmission.

**Fix.** For 10 s after its start, a mesh keeps those messages for the peers that it has not reached, up to the size of one peer's queue. It sends them when the link opens, for at most two links of each peer.

**Options.** Waiting for a quorum before sending still loses the messages to the other honest peers. Keeping every kind would make late health queries look like slow links.

**Measurements.** These are the seconds from the start of the processes until one validator's durable height was two above the finalized height that it first reported, with three cuts each. All processes shared eight cores of a busy machine, with data in memory and a development build.

| Validators | Before | After | Until the votes resume |
|---|---|---|---|
| 16 at 2,000/s | 1.5 to 1.7 | 0.9 to 1.3 | 0.6 to 1.0 |
| 49 at 200/s | 4.6 to 5.2 | 3.6 to 6.4 | 1.9 to 3.3 |

With 16, the first view failed in every cut before the fix, and in none after it. With 49, each process needed 0.2 to 0.4 s of CPU time until it voted, so the shared cores set the time, and the first view still failed.

With 150 processes, Δ = 500 ms and two cuts each, that took 17 and 19 s before the fix and 20 and 41 s after it, on saturated cores. A process had used 0.9 to 1.0 s of CPU time when it voted, 0.4 s of it on the thread of the handshakes. That is 18 s for all of them on eight cores, and the median voted after 12 to 21 s.
So those runs show only that a start costs about a second of CPU time. On 22 otherwise idle cores, with a release build, default settings and no load, three cuts took 0.8 to 1.4 s with 49 processes, and 6.6 to 9.2 s with 150. One second of CPU time for each of 150 is 6.8 s there.
Whether 150 machines now resume within 5 s was not measured, and neither was a start with a full duplicate window.

**Tests.** `message_from_before_the_first_link_arrives_first` and `replays_are_limited_by_kind_size_count_and_time`.
