# Threads, priorities and memory in the node

## Problem

At 200,000 transfers/s on four cores, signature checks, bulk TLS and gRPC compete with votes. At 150 processes on
one machine, every megabyte and idle thread counts 150 times. The machine and its noise are described in
`peer-transport.md`. Loaded runs used four validators with their data on tmpfs.

## Who may delay whom

One pool with a priority queue cannot keep a vote from waiting for a running 20 ms signature job. So each priority
has its own pool, and the kernel preempts: nice 0 for votes, 3 for what a receipt waits for, 6 for transfer
signatures and history. One core per validator, 100,000 transfers/s, 200 ms blocks, alternating runs:

| Priorities | Load average | Notarized to finalized, ms | Transfers/s |
|---|---|---|---|
| off | 16, 36, 56 | 8.4, 14.0, 10.1 | 97,000, 86,000, 93,000 |
| on | 25, 50, 60 | 4.2, 7.5, 7.2 | 96,000, 63,000, 62,000 |

Priorities shorten a vote round by 30 to 50%. I had not expected the cost: a nice value also counts against other
processes, so with compilers on the same core the signature threads starve. Validators run on their own machine or
in their own control group, where that cannot happen, so priorities stay on and the operations guide says so.

At 200,000/s with four pinned cores each (one run, four load processes), a validator averaged 1.10 cores: 0.74 in
signature jobs, 0.13 in gRPC, 0.07 on the consensus thread, 0.06 in sequencing, and 0.05 each in bulk TLS and the
data log. A vote round took 3.3 ms, as at half that rate, and 99.9% of the consensus thread's turns took under 10 ms.

## Allocator

An idle validator had 88 MiB resident, and 8% of its profile was the kernel zeroing huge pages. mimalloc asks for
them, and returns free memory after one second, which is exactly the block interval. Three alternating runs:

| Allocator | 50 idle: ms per view | MiB | 4 at 100,000/s: MiB | Client p99, s |
|---|---|---|---|---|
| mimalloc | 28.0, 28.6, 23.3 | 66 to 69 | 420, 471, 417 | 2.6, 3.4, 2.3 |
| **mimalloc, no huge pages** | 22.4, 23.8, 24.3 | 28 to 29 | 229, 259, 227 | 1.6, 1.7, 1.6 |
| The same, purge after 10 s | 21.8, 22.9, 24.1 | 29 to 31 | 334, 239, 266 | 4.4, 1.7, 1.6 |
| jemalloc | 21.9, 23.2, 23.4 | 29 | 248, 177, 172 | 4.1, 1.8, 1.6 |
| glibc | 22.8, 23.2, 22.3 | 25 | 192, 177, 178 | 8.1, 5.2, 2.7 |

The load generator is the same binary, so the last column includes its allocator, and it was the bottleneck.
I had expected huge pages to help the duplicate window. Turning them off halves the memory, and nothing else is
above the noise, except that glibc is slow under load. jemalloc is as good but needs `make` to build.

## A busy loop, found by a counter

`morrow_peer_polls_total` showed 1,100 to 10,500 polls a second with only a few hundred context switches. The
machine's deadline was in the past: a finalized block repeated its request for a batch that was still being
verified, and each repeat asked for a tick at once. The simulator had hidden it, because it rounds a timer up to
its next tick. The fix is in the fetcher. Two later runs, at 60,000 transfers/s, showed 361 and 356 polls a second.

## Slow readers

A task that pushes blocks into a channel holds a 1 MiB chunk for each reader that stops: 1 GiB for 1,000 readers.
A block stream is instead a cursor that HTTP/2 flow control polls. It sends pieces of 32 KiB from 32 shared chunks.
The repeated header costs about 2%. The test stalls 1,000 readers and allows 400 KiB for each.

## A receipt before its block is readable

The block record is synced after the durability certificate, so a client can hold a receipt that storage cannot
find yet. A lookup would have said "not yet known". Each lookup therefore waits until storage has reached the
durable height at which it arrived, and the status is published before any receipt of that block leaves.

## Polling

One thread reads the control connections, runs the state machine and writes each peer once per turn. While messages
arrive, it pauses between polls for 20 µs per validator, at most Δ / 32. A finished job or sync ends the pause, and a slow
share job lengthens it up to four times.
