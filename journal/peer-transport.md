# The peer transport

## Problem

At n = 150 an empty view is three all-to-all vote rounds and two forwarded certificates: 745 messages each way
per validator. The whole view may cost 29 ms of CPU, most of it cryptography. A message over TCP and TLS was
known to cost about 10 µs, and 43 µs if it wakes a core. Votes must also never wait for bulk data, handshakes or
a flooding peer, and blocks must resume within 5 s of a healed partition.

All figures are from one 32-core virtual machine that was also compiling and fuzzing, with a load average of 25
to 220. CPU time is the kernel's per-thread run time, and it grows with contention. Only figures within one table
are comparable. The 150-process runs used `--delay-bound-ms 1000`: with the default, the first attempt on the
saturated machine finalized 7 blocks in 32 s and spent 100 ms per view on resends.

## Options

1. *A tokio task per connection and direction.* Every message would cross two channels and usually two threads.
   Not built: the wake-up figure alone exceeds the budget (745 x 43 µs = 32 ms).
2. *Those tasks on one single-threaded runtime.* No thread hop, but the scheduler decides when writes happen, so
   coalescing and fairness are accidents. Not built.
3. *One poll loop that owns the machine and all control sockets.* Chosen. A turn reads each ready peer once, runs
   the machine, then writes each peer once. The bulk channel is a second instance of the same loop.

Handshakes stay asynchronous code on the main thread, and hand the finished rustls state to the loop. That keeps
the loop at 300 lines and puts a handshake flood on another thread. rustls reads its source 4 KiB at a time, so
the loop reads the socket itself and feeds rustls from memory. A short read counts as drained, which saves the
read that would return EAGAIN.

## Results

150 processes, idle chain, per validator and view, one run each, in this order:

| Variant | Total ms | Consensus thread ms | Its context switches | Writes |
|---|---|---|---|---|
| First version: 1.5 ms pause, huge pages | 50.0 | 19.5 | 121 | 503 |
| No huge pages (`node-threads.md`) | 48.3 | 19.7 | 115 | 520 |
| The same, no pause | 46.9 | 19.7 | 131 | 541 |
| The same, 4.5 ms pause | 43.8 | 17.9 | 70 | 537 |
| The same, 1.5 ms pause, certificates held 6 ms | 47.7 | 20.3 | 137 | 524 |
| The same, 3 ms pause | 45.5 | 18.5 | 85 | 543 |

The noise in the total is about 2 ms, so the switch counts are the better evidence.

- **Coalescing** turns 745 messages into about 520 writes. Three vote rounds need 447.
- **The pause** is interrupt moderation: after input, the loop sleeps before it polls again, and only a finished
  job or sync ends the sleep early. I expected it to halve the thread's time. It saves about 1.2 ms, because a
  saturated machine batches by itself: with no pause there were already only 114 polls for 745 messages. It should
  matter more on idle cores, which was not measured. Kept at 20 µs per validator, at most Δ/32. It adds half of
  that to an average hop.
- **Holding forwarded certificates** until the next vote, to share its write, gained nothing. They already
  mostly did. Removed.
- **`send` instead of `writev`** skips the file layer, whose own time was 0.8% of the profile. That is below the
  noise of a run, so it has no end-to-end figure.

Where the 45.5 ms go (`perf record -g`): threshold and Ed25519 arithmetic 50%, the kernel's send path 16%
(on loopback it includes the receiver's TCP input), TLS 4%, this crate's own code 3%, scheduling 3%, receive
2%, epoll and futex 2%. The transport costs about 28 µs per write with its read, nearly three times the
warm figure, and the profile is flat: 150 processes share 32 MiB of L3, so every connection's state is cold.
**The 29 ms target was missed in these runs.** What remains in the transport is the number of all-to-all
rounds, which is the protocol's.

## Reconnects

TCP doubles its retransmission timeout, so after a 14 s partition a surviving connection can stay silent for
another 11 s. `TCP_USER_TIMEOUT` closes it after 3 s, and a dial is abandoned after 1.5 s for the same reason.
Four validators in two network namespaces, packets dropped silently, time from healing to the next durable block:

| Partition | Three runs, ms |
|---|---|
| 2 s | 426, 257, 744 |
| 4.3 s | 294, 349, 296 |
| 8 s, one way | 472, 464, 962 |
| 14 s | 504, 969, 384 |

With only the lower index dialing, a restarted validator would wait for its peers' backoff and for their old
connections to die. So both ends dial, and the newest connection wins. My first rule for simultaneous dials, "the
lower index's connection always wins", has a trap: an idle bulk connection that only the other end has closed
would win for ever. The preference now lasts one second.

Each process sends a random incarnation number. A restart never brings an earlier number back, so seeing one
again shows two processes with one key, at every peer and without a conflicting vote.

## Handshake floods

A plain cap on pending handshakes lets idle sockets lock peers out until they time out. At the cap, the oldest
pending connection is closed instead. The test holds 1,200 idle sockets and aborts 1,000 handshakes while three
peers dial a validator that cannot dial out.
