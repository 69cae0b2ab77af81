# Where the time goes

The main job is 150 validators at 20,000 transfers a second, each on its own machine. No such machines were available, so **all 150 ran as processes on 29 cores and one disk of one machine**, over loopback.
The figures therefore show what a validator costs, and not what a real network's latency is.

The build was commit 61d66ce7, on AMD EPYC with AVX-512 IFMA, with two worker threads for each validator and no faults. `morrow bench load` ran for 25 s, with 5 s of warm-up.
Phases come from the validators' timelines, and shares of time from `/metrics` and `/proc/PID/task/*/schedstat`, over 15 s of each run. Every transfer was acknowledged.

| | 20,000/s, run 1 | 20,000/s, run 2 | 4,000/s |
|---|---|---|---|
| **Time for the load of 25 s.** The limit is 25 to 26 s. | 33.5 s | 40.7 s | 25.4 s |
| **Receipt, p50.** The limit is 500 ms. | 9,560 ms | 16,302 ms | 829 ms |
| **Receipt, p99.** The limit is 990 ms. | 12,468 ms | 20,349 ms | 1,342 ms |
| **Cores in use.** Signatures alone need 6.0 and 1.2. | 25 | 27 | 16 |
| **Milliseconds from a view's first proposal until half, 90% and all of the validators have:** | | | |
| The proposal, and have voted | 175, 418, 617 | 546, 625, 830 | 6, 9, 14 |
| The notarization | 655, 886, 1,136 | 1,525, 1,706, 1,937 | 76, 111, 182 |
| The finalization | 1,131, 1,319, 1,521 | 2,233, 2,333, 2,461 | 137, 175, 226 |
| The block's transfers | 1,302, 1,543, 2,674 | 2,330, 2,456, 2,856 | 156, 213, 243 |
| The durability certificate | 1,606, 1,802, 2,674 | 3,063, 3,216, 3,429 | 191, 225, 243 |
| The long tail of that last phase | 872 | 214 | 18 |
| **Share of the time, at the median validator and at the 90th percentile:** | | | |
| Computing, in all threads | 12%, 13% | 13%, 14% | 7%, 8% |
| In the kernel, for sockets and files together | 5%, 5% | 5%, 6% | 4%, 4% |
| The vote log in a sync | 2%, 2% | 76%, 82% | 2%, 2% |
| The data log in a sync | 11%, 13% | 97%, 99% | 7%, 8% |
| The consensus thread runs | 8%, 8% | 9%, 10% | 6%, 6% |
| It waits for a core | 83%, 86% | 73%, 78% | 19%, 20% |
| Sent, in MB/s | 3.9, 7.0 | 3.6, 5.2 | 1.0, 1.6 |
| **Views, and different validators that were last to be durable** | 18, 11 | 10, 10 | 15, 15 |

Each phase is the median of the views. The shares overlap, because they are of different threads, and they cover whole seconds instead of only the time up to the 90%. For the rest of its time, the consensus thread sleeps until input or a timer.

## The limits

A transfer waits for the next of one-second blocks, which is 500 ms at the median and 990 ms at the p99. Loopback and the signatures of three rounds add a few milliseconds, which the limits leave out.
The last transfer thus ends the load within a second, by the phase of its block. If each of 150 validators checks every signature at [2.0 µs](ed25519-back-end.md), 20,000 a second take 6 cores. They also write 510 MB/s to the one disk.

## What the table says

- **At 4,000/s the latency is within twice the limit,** and the block interval is most of it.
- **At 20,000/s the machine is saturated.** It used four times the cores that signatures need. In run 1, the bulk jobs, which check them, took 22% of a validator's CPU time. The consensus thread took 45%.
- **The consensus thread's cost is mostly fixed.** It took 0.056 cores at a fifth of the load, against 0.076 and 0.090. So it is the first thing to give less to do.
- **In run 2 the shared disk was saturated too.** It followed run 1 within a minute, which may be the reason. That was not examined.
- **The last validators were last because they waited,** for a core or for the disk. They changed from view to view, and those that were last most often used no more CPU time than the median.

What stands in the way of the limit here is the sharing of one machine. The table has to be repeated on separate machines before it selects any work on speed.
