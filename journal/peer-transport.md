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
  mostly did. Removed, and later found wrong for finalizations: see the next section.
- **`send` instead of `writev`** skips the file layer, whose own time was 0.8% of the profile. That is below the
  noise of a run, so it has no end-to-end figure.

Where the 45.5 ms go (`perf record -g`): threshold and Ed25519 arithmetic 50%, the kernel's send path 16%
(on loopback it includes the receiver's TCP input), TLS 4%, this crate's own code 3%, scheduling 3%, receive
2%, epoll and futex 2%. The transport costs about 28 µs per write with its read, nearly three times the
warm figure, and the profile is flat: 150 processes share 32 MiB of L3, so every connection's state is cold.
**The 29 ms target was missed in these runs.** What remains in the transport is the number of all-to-all
rounds, which is the protocol's.

## The roofline of a view

One machine had shown 50 ms per view and another 96, and I expected the cost of waking idle cores to explain it. A
profile by thread says that it is the processor. Milliseconds per validator and view, 150 processes, commit b51b5ea:

| Processor | Share jobs | Late shares | Consensus thread | Other threads |
|---|---|---|---|---|
| EPYC family 26, with IFMA, shared | 19.3 | 8.3 | 20.1 | 3.2 |
| EPYC family 25, no AVX-512, idle | 58.5 | 21.2 | 20.3 | 3.4 |

So the transport is part of the same 20 ms on both. Its floor follows from the protocol: three rounds of 149 writes and
149 reads. In that profile a write takes 12 µs in the kernel, with the receiver's TCP input, and a read 3 µs. With an
estimated 3 µs of TLS that is 447 x 18 µs = 8 ms. Signing three votes adds about 3 ms, so **the floor is about 11 ms**.

The idle family 25 machine, data on tmpfs, 10 transfers/s, six whole views per run, three alternating rounds. Each
"without" row is the new version with that one change turned off. All figures are per validator and view.

| Variant | Consensus thread, ms | Its share of all CPU time, % | Context switches | TCP segments |
|---|---|---|---|---|
| Before | 20.7, 18.7, 20.7 | 20.0, 19.4, 20.4 | 237, 227, 236 | 1,057, 1,026, 1,053 |
| **After** | 15.4, 14.6, 15.7 | 16.0, 16.3, 16.7 | 142, 144, 140 | 862, 864, 861 |
| Without the held finalization | 17.6, 16.7, 18.0 | 17.9, 18.2, 18.5 | 140, 139, 140 | 1,037, 1,034, 1,037 |
| Without the longer pause | 16.9, 17.0, 16.1 | 17.9, 18.0, 17.8 | 201, 199, 194 | 864, 866, 861 |

The host's speed drifts by 10% between runs, so the share is the steadier figure. The time from notarization to
durability was 164 to 244 ms before and 203 to 222 ms after.

- **The held finalization** saves 2.2 ms. The earlier attempt held certificates for 6 ms and concluded that they already
  shared a write. That was wrong for the finalization: the stored vote follows it by a sequencing job, which takes over
  10 ms. It is in the core's outbox, so the simulator runs it. My first rule also held a finalization after later
  views were nullified. That one can end a peer's guard, so it now leaves at once.
- **The longer pause** saves about 1.5 ms and 57 switches. Once a share job runs, the round's late votes can wait for it.
  The pause grows with the job's age, up to four times, so a machine whose jobs take 5 ms hardly uses it.
- **No yield before sleeping** accounts for the other 35 switches; its time is below the noise. A crossbeam receiver
  calls `sched_yield` four times before it parks. A share thread pair showed 43 switches for under 4 jobs.
- **One hand-off of log records per turn.** The log thread could wake between a certificate and the vote that follows
  it, and sync twice. Seven validators on ext4 with 200 ms blocks: 21.8, 21.5 and 20.0 syncs a second before, and 20.0,
  19.8 and 20.0 after. No latency gain was visible on that shared machine.

Tried and removed:

| Idea | Result |
|---|---|
| No pause after a lone message | 144 switches with it and without |
| `TCP_QUICKACK` off before each write | 5% fewer segments, 149 more system calls a round, no change in time. Rounds are further apart than the 40 ms for which Linux delays an acknowledgement. |
| mimalloc purges after 10 s, not 1 s | At 12 MB/s of transfers, 27% fewer page faults, 13 MiB more memory, no change in time |
| A bulk pause that grows with the send rate | 64 validators at 12 MB/s already wrote each peer only 12 times a second, so it never engaged. A load that engages it does not fit on one machine. |

At that load (3,000 transfers/s with 4,000-byte memos) none of the kept changes moved the total: 264 to 420 ms a second
before, and 258 to 277 after. The bulk thread took 45 ms of it, for about 18 MB in each direction.

Not built: votes over UDP would save the acknowledgements and the poll of 149 sockets, but would need their own
encryption, retransmission and ordering. Collectors that combine votes would remove most messages, and add one delay per round.

## What the libraries promise

Checked against the sources of rustls 0.23.49, tokio-rustls 0.26.6 and mio 1.2.6.

| Assumption | Finding |
|---|---|
| Dropping a socket ends its registration | **Wrong.** mio requires `deregister`, and epoll keeps a registration while any duplicate of the descriptor is open. Fixed. |
| A short read means that the socket is drained | True for epoll. The end of the stream is tracked apart, because it can share an event with data. |
| `read_tls` always makes progress | It fails while plaintext is waiting, and returns 0 after `close_notify`. The link drains first, and closes on 0. |
| An empty `fill_buf` means a close | True: an empty record is not queued. |
| Reading never requires a write | True in TLS 1.3: the answer to a key update leaves with the next record. |
| `close_notify` is not needed | True: frames have lengths, so a truncated one is never delivered. Neither it nor a fatal alert is sent after the handshake. |
| The verifier's membership test authenticates | Only together with the signature check on the same key, which a test now covers for both ends. |
| A cancelled handshake leaves nothing behind | True: the future owns the socket, and registration follows without an await. |

## Reconnects

Heartbeats and overlapping dials have since replaced the kernel's timeout: see `peer-liveness.md`.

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
