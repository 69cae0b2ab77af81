# Finding and replacing dead peer connections

## Problem

A link counted as open until the kernel closed it, through `TCP_USER_TIMEOUT` or TCP keepalives. Both measure only the
first hop. Behind a proxy that forgets connections after 30 idle seconds, the idle bulk connections died while votes kept
the control connections alive. Every validator was ready and connected, and no transfer was ordered again.

Dialing had the same weakness. All names shared 16 blocking threads, so 16 slow names delayed every other one. The first
address of a name that accepted TCP was the only one tried, even if it then stayed silent.

## Detection

| Option | Result |
|---|---|
| Shorter TCP keepalives | Not built. A proxy answers them itself. |
| A ping with a deadline for its answer | Not built. The ping waits behind up to 32 MiB of batches, so a slow link would look dead. |
| A heartbeat on every link each second | Not built. At the measured cost per heartbeat, 149 idle bulk links would take about 10 ms a second, a quarter of an empty view. |
| **A reply soon after data, and a rare heartbeat otherwise**, like WireGuard's passive keepalive | Chosen. A dead link is found 3 s after it is first needed, and a busy one carries nothing extra. |

Any received byte counts, also one that completes no frame, so the length of a queue does not matter. The check uses a time
from before the latest poll and skips links with unread input, so that a validator's own pause is not blamed on its peers.
`TCP_USER_TIMEOUT` is gone, since the reply timeout covers it. The price is that a peer whose threads stop for 3 s is now
disconnected, where its kernel used to answer for it.

CPU time per validator in milliseconds a second, from `/proc/PID/task/*/schedstat`: 150 processes, release builds that
differ in the transport, an idle chain with one-second blocks and `--delay-bound-ms 500`, 20 s per run. Each variant
alternated with its baseline on a 32-core machine with a load average of 100 or more.

| Variant | Bulk thread | Consensus thread | All threads | Bulk writes a second |
|---|---|---|---|---|
| No heartbeats | 0 | 16.1, 16.6, 17.1 | 37.1, 37.3, 38.1 | 0 |
| Idle bulk heartbeat every 10 s, check every 250 ms | 1.56, 1.35, 1.43 | 18.2, 17.2, 17.0 | 42.9, 40.9, 38.9 | 14.8 |
| No heartbeats | 0 | 17.3, 17.7, 15.4 | 39.1, 38.8, 35.8 | 0 |
| **Every 20 s, check every 500 ms** | 0.87, 0.95, 0.86 | 17.8, 19.7, 15.7 | 39.7, 45.2, 37.3 | 7.4 |

I had estimated 0.9 ms for the first variant, and lengthened both intervals when it took 1.4. Control writes did not rise,
because votes replace the heartbeats. The totals vary more between runs than the bulk thread's whole time, but each is above
its baseline; an idle machine would give a better figure.

## Dialing

Each lookup gets its own thread, at most one per peer, and the last result stays in use while it runs. A larger pool would
only move the limit, and an asynchronous DNS library would ignore the system's name service configuration.

An attempt starts every 250 ms, taking the addresses in turn, and the first to finish TLS wins. Only the winner sends the
hello, so the other end never has to choose between two attempts. At most four run at once. Evicting the oldest would keep
a slow path from ever connecting, so the second oldest goes.

Four validators in two network namespaces, packets dropped silently for 12 s, three alternating runs at each rate. The old
version is a release build. The new one is a development build that also has other changes, so only the first row isolates dialing.

| Seconds | 2,000/s, old | 2,000/s, new | 20,000/s, old | 20,000/s, new |
|---|---|---|---|---|
| From healing until all peers are connected | 0.18, 0.39, 0.34 | 0.05, 0.30, 0.04 | 0.36, 0.09, 0.56 | 0.25, 0.04, 0.11 |
| From healing to the first durable transfer | 0.74, 0.83, 0.73 | 0.53, 1.22, 1.05 | 1.64, 0.39, 1.54 | 1.45, 0.28, 0.50 |
| The highest latency of a transfer | 14.2, 14.3, 15.3 | 14.2, 14.6, 14.4 | 15.2, 16.9, 14.7 | 18.2, 16.8, 16.3 |

At 20,000/s the slowest transfer misses the target of 4 s after healing, and that time is spent after the connections are back.

One start of 150 processes had not connected after 40 s, and I suspected that overlapping handshakes had collapsed it. The old
version was as slow under the same contention, with 776 ms of main-thread time per validator against 758. The interval between
attempts at an address that has accepted TCP now scales with the delay bound anyway, which gave 707 ms in one run.

## Descriptors

With a limit of 1,024, idle API connections left storage unable to open a file, and the validator exited. Holding spare
descriptors and releasing one before each `open` would race with `accept` on another thread. Every kind of connection has a
cap instead, derived from the limit, and API clients divide theirs with the same quota code as their memory.
