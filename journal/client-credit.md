# Credit for clients, and batches

## Problem

`busy` was a client's only signal. On 150 machines at 400,000 transfers/s, validators sent it 6.9 million times for 6.8 million transfers.
Python made one call for each transfer, and reached 1,500 a second. Under `hide-blocks`, clients waited up to 2.8 s at hostile validators.

All figures below are single runs of optimized development builds on four cores of a heavily loaded machine, unless stated.

## Credit

| Option | Result |
|---|---|
| A window of unanswered bytes | Not built. Receipts come once a second, so it would reopen all at once. |
| A cumulative limit, as in QUIC | Not built. A lane's queue holds 3Δ, which one heartbeat interval and a round trip would use up. |
| **A rate in each heartbeat** | It stays useful when a heartbeat is late. It is only a cap, so hostile grants attract nothing. |

Four validators with a budget of 1 MB/s take about 4,100 transfers/s.

| Offered | Client | Acknowledged | p99, ms | `busy` | Resends |
|---|---|---|---|---|---|
| 10,000/s for 15 s | Before | 63,897 | 2,634 | 12,065 | 7,548 |
| | Credit, and newest first | 64,335 | 1,883 | 11,188 | 4,669 |
| 42,000/s for 12 s | Before | 59,230 | 4,188 | 17,840 | 12,221 |
| | Credit, and newest first | 59,285 | 3,557 | 14,041 | 5,924 |
| | Newest first from the first standing queue | 59,696 | 3,480 | 15,753 | 6,263 |
| | Instead, no pause at the end of the load | 52,254 | 1,827 | 17,343 | 3,395 |

The two changes were not measured apart. I expected credit to remove the refusals, as it does in the model, where a lane's rate is exact. On real validators it removed few.
A likely cause is that every lane counts the same spare capacity in its rate. The pacer therefore stays. Validators of 0.4.0 need it anyway.

I also blamed the start of the overload for the p99 at ten times the capacity, which the fifth row refutes. That variant also lost goodput with late refusals in the model, so I reverted it. By reading, it was the end: the client took that for a pause between bursts,
and kept 200 ms of load, which is 2 s of capacity. A pause now counts only once the load resumes.

Refusing at once without credit was rejected, because a burst that drains in two seconds looks the same at its start. Sending the newest first keeps such a burst, and delays only its oldest part.

## The wait at hostile validators

A transfer returned to its own validator after `overloaded`, but not after `behind`, which is what a hidden block can cause. It then waited out a timeout at each hostile validator that it met.
Now a validator's first credit after `behind` brings the transfers back. In the model, 300 ms of `behind` among 49 hostile validators costs no latency.

This cause comes from reading, and is not confirmed as the one on the machines. With 150 simulated validators under `hide-blocks` alone, at 20,000/s for 15 s, both clients had
the same p99 of 1,965 ms and maximum of 2,291 ms. The pair with `flood-kinds` was not simulated.

## Batches in Python

A batch is one request of the existing dispatcher, so it has the same failover. It handles only new receipts and refusals, and any other answer splits it into single calls.
That keeps one implementation of expiries and conflicts, and serves 0.4.0. It also means that no routing code could be deleted.
Neighboring paths share their upper nodes, which are hashed once. A transfer takes 23 to 25 µs of CPU time, against 516 µs in single calls to 0.4.0.

Through nginx with `keepalive_requests 20`, all of 60,000 transfers were acknowledged, and `close` returned. Channels now close on threads of their own, and gRPC's retries are off.

## The Rust client's CPU time

Signing is three quarters of the load generator's time. In the client itself, copies and searches of the tree of pending transfers came first. Each pending transfer held three sets of
168 bytes, which nearly always have at most one member. Those are now 16 bytes each, and the tree is a queue that a tag indexes.

In three alternating runs of 120,000 transfers, the client's threads took 2,165, 1,720 and 1,922 ms before, and 1,815, 1,522 and 1,650 ms after. The two builds also differ by unrelated commits.
No build with LTO was timed.

A transfer past its deadline now waits 30 s after its second attempt. The Python client still retries it until its timeout.
