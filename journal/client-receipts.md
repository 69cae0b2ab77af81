# Moving and verifying receipts

## The problem

All receipts of a block arrive at once, so their transfer and verification time adds to the latency. A
receipt in a block of 20,000 has 867 bytes, five times its transfer, and checking it alone takes a pairing.
At 200,000/s the busiest bank would receive about 0.8 Gbit/s of receipts.

## Bytes

| Encoding | Bytes for a receipt |
|---|---|
| Whole receipts | 867 |
| Header and certificate once, transfer omitted if unchanged | About 490, calculated |
| **Also send only the part of each path that differs from the previous one** | 77 for neighbors, 289 for every 100th |
| One Merkle multiproof for a block | Near 10, not built |

A lane's transfers are neighbors in the block, so the common case is 77. The multiproof lost because
it needs every leaf. After a failover the client has already settled and dropped some of those transfers, and one
missing leaf would void the proof of all the others. Shared suffixes can be expanded without any leaf.
`cargo test -p morrow-client --test client neighboring -- --nocapture` prints the sizes.

## Time

The first version cached the certificate and hashed each path in full. I guessed 2 µs a receipt and judged
that negligible. It was about 6 µs on one task, and the load generator hid it: its send lag was 2 ms while the
client's task was 600 ms behind. `bench load` now samples that queue as `client_lag_ms`.

Four validators on loopback, 5 s runs, the three versions timed alternately on a busy 32-core machine:

| Version | Lag p99 at 20,000/s | Latency p50 | Lag p99 at 100,000/s | Latency p50 |
|---|---|---|---|---|
| Whole paths | 115, 130, 65 ms | 813, 752, 730 ms | 607, 689, 651 ms | 1,155, 1,077, 1,228 ms |
| Remember the last hash of each level; the recorder polls | 15, 35, 28 | 697, 685, 679 | 387, 360, 590 | 879, 843, 1,149 |
| Box the pending entries; one client for each 25,000/s | 25, 12, 17 | 709, 681, 675 | 73, 120, 120 | 699, 778, 892 |

The two changes within a row were not timed apart, except that the split into clients does not apply at 20,000/s.

`PathHasher` remembers the inputs and the output of the last hash at each level. Stopping at the first node
that is already verified would be slightly faster, but it could accept a receipt whose upper path is false,
which the bank would then store and be unable to prove. Remembering a function's results cannot change a verdict.

What remains is about 2 µs a receipt, spread over allocation, copies and page faults. Zeroing huge pages was
the largest single item. With `MIMALLOC_ALLOW_THP=0`, p99 at 100,000/s was 1,326, 1,307 and 1,306 ms, against
1,493, 1,435 and 1,293 ms. That is within this machine's noise, so the allocator was left alone.

## The block stream

At first verification was not the limit: 0.77 s for 2 million transfers. `follow --json` took 2.4 to 3.5 s, because it
built each block's line through serde with an allocation for every hexadecimal field. Formatting directly into
64 KiB writes takes 1.1 s. With 4 KiB memos, 20,000 transfers went from 0.67 to 0.91 s down to 0.23 to 0.40 s.

That figure was for `/dev/null`. Through a pipe, as a ledger reads, it was 2.4 s: four times the live rate. The profile showed
one thread that hashed (36%), formatted with `write!` and wrote. Seconds for 2 million transfers, three runs each, on a shared machine:

| Version | To `/dev/null` | Through a pipe |
|---|---|---|
| One thread | 1.28 to 1.42 | 2.41 to 2.67 |
| Verification in a spawned task, bytes appended without `write!`, a 1 MiB pipe, 128 KiB frames | 0.97 to 1.11 | 1.10 to 1.22 |
| Verification on the main thread and printing on its own, with the machine less loaded | 1.00 to 1.08 | 0.98 to 1.13 |
| Subtrees of 1,024 leaves hashed in parallel | 0.65 to 0.76 | 0.69 to 0.82 |

The second row's four changes were not timed apart. The third came from a guess that the task shared a worker with its
connection, and gained little: hashing was by then the limit. Printing no transfers at all takes as long as the last row, so
what remains is probably the validator's stream. On an idle machine, alternating, the whole went from 2.42 to 2.48 s down to 0.81 to 0.92.

A timeout for each block would let a hostile validator deliver every block just inside it and fall behind
without limit. The follower adds up its waiting time and subtracts the advance of the block timestamps, half
of it for old blocks, and switches when the balance passes the timeout.
