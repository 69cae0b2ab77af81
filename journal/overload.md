# Overload and client limits

All figures are from a shared 32-core virtual machine at load averages of 15 to 200, and from single runs.

## The memory that rose from 130 to 358 MiB

In the first overload run, nine of ten validators grew together by 9 MiB/s for 20 to 30 s, and each fell back at its
own time. The generator had been starved and had stopped reading. A submit stream then blocked on its send, and the
events in its queue each held a whole block, until the 30 s send timeout ended the stream.

Two versions of the regression test passed on the old binary, and stopping the generator with SIGSTOP showed little.
The stream must be blocked *before* its receipt is due, and the receipt must be in a large block. With both, the old
binary grows from 88 to 259 MiB, and the new one from 71 to 91.

The handler is now polled whether or not the client reads, and only encoded bytes wait. That gives up backpressure
from responses to requests, so unread results have a limit of 32 MiB. It also keeps requests out of h2's buffers,
where a small frame keeps a whole read buffer allocated.

## A bound on a client's memory

1,000 calls that each stopped one byte short of 1 MiB took 1,038 MiB, and a client could open millions.

| Option | Verdict |
|---|---|
| Fewer connections and calls | A useful product of the two with 1 MiB is still gigabytes, and 1,000 followers must fit |
| h2 without hyper, holding flow-control credit until a message is whole | Exact, but partial messages can fill the window and deadlock, and it rewrites hyper's keepalive |
| Read every request at once into a counted queue | A client that is faster than the API thread would be cut off, not slowed |
| **Reservations below tonic, dropped with the buffer that they count** | Covers health and reflection too. The sizes are estimates from the libraries' source. |

hyper cannot resize a window later, so a connection gets one of two sizes when it is accepted. 512 MiB per client was
too little for 1,000 stalled followers, which reserve about 470 KiB each.

## What the libraries' source showed

| Assumed | Found | Fix |
|---|---|---|
| Pings close a dead connection | hyper starts them after the preface, for which it has no timeout | The preface is read under the handshake timeout |
| The same | After a ping timeout it waits to write GOAWAY. A client that never read was still connected after 100 s. | `TCP_USER_TIMEOUT` |
| 4,096 calls per connection | h2 closes the connection after 20 calls that were cancelled before being accepted | The limit equals the call limit |
| Requests have at most 1 MiB | Health and reflection had tonic's 4 MiB | One check for all services |
| A stream's future runs until it yields an item | tonic returns what it has encoded and parks the future, here with one of the two read permits. Stalled readers of small blocks stopped every block stream. | A task per piece |
| rustls checks the client certificate | With a custom verifier nothing checks its dates, and a resumed session skips the verifier | A validity check, and no tickets |

## The generator

`bench load` uses the client library, which backs off, so validators never saw 20 times their rate. `bench flood`
ignores `busy` and resends refused transfers, so it signs little: it offered 495,000/s. The first version resent the
oldest first, and later kept the surplus for ever. Those transfers expired, and the flood became a storm of lookups.

## A lock that stopped the API

That storm exposed a real fault. Validators stopped reading their sockets for up to 60 s, with the API thread runnable
and using 2 ms of CPU in 5 s. I first suspected a lost wake-up. The lookup queue had a `parking_lot` mutex, which yields
while it spins and hands a contended lock to the waiter, here a thread at nice 6 on a full core. With only that
mutex replaced by the standard one, results stayed at 60,000/s where they had fallen to 6,000 to 14,000. The consensus thread
shared such locks with workers, so the crate is gone. No test covers this: it needs ten validators on one core.

## The lane's queue

One shared queue of 16 MiB let a flooding client exclude the others, and held minutes of traffic on a slow validator.

| Change | Gain |
|---|---|
| A queue per client, served in turn | A second client gets every other position |
| A congested client queues 2 s of what it drains, and the API refuses for it for 50 ms after a refusal. Measured with the API rewrite, not apart. | At 140,000/s on one core: 6,827/s acknowledged against 2,673, and about 113 against 152 MiB |
| The excess of the first burst is refused | The burst had taken 50 s to drain, at about half the throughput, probably because a long queue selects erasure coding. Its end looked like memory growth, from 113 to 143 MiB. |

Dropping by age from the head was rejected: it enqueues every offered transfer on the consensus thread.

## Resident memory against live memory

A counting allocator showed a flat 50 to 65 MiB of live heap under a flood of 4 KiB memos, while resident memory moved
between 107 and 144 MiB. It follows the block size, about fourfold, because mimalloc keeps freed pages for 1 s.
`MIMALLOC_PURGE_DELAY=0` gave about 95 MiB against 140, but ordered about half as much on another core, so it was rejected. For a while the
harness allowed for larger blocks instead. A second reader found that a leak could hide behind that allowance, and it was removed
once `storage-steady-state.md` had settled on 100 ms.

Without the allowance, one run in four failed, and a purge delay of 10 ms did not help. I took it for a slow warm-up, and was
about to lengthen the test. Runs of 300 s showed no ramp but one step of about 20 MiB, at a random time and on every validator
at once. It came with the first erasure-coded batch: the codec builds its tables on first use. They are now built at start-up.

## The API's processor time

At 65,000 submissions/s on one validator of 4 cores, the API threads take 1.7 to 2.1 µs per transfer with its receipt,
and took 1.8 to 1.9 before: about an eighth of a core. A third of the profile is the kernel's wake-ups, one per small
request, and 8% is building receipts. One allocation per request in place of one per transfer made no measurable
difference there. A refusal under a flood fell from 1.6 to 1.3 µs. One API thread in place of two gained nothing.

## A validator that falls behind during a flood

With 16 validators on a contended core, one that falls behind stays behind until the flood ends. In a reproduction it got
15 chunks for 112 requests in 25 s, while it read 140 MB of live batches and fragments. The chunks probably wait behind live
data in its peers' queues until the request has timed out. It holds the live batches meanwhile, up to the lanes' limit.
It now drops live data beyond 32 MiB while it is behind, which bounds that memory. The stall did not recur in the runs since,
but they were on a less loaded machine, so it is not shown to be cured.
