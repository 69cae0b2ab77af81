# Dropping block requests that have waited too long

## Problem

In the rolling wipe, two wiped validators of seven did not catch up within 180 s. Five sources offered 1 MiB/s each, and the
log grew by 0.66 MB/s. One of the two stayed at height 39 for 30 s, and later both stayed about 250 blocks behind.

The first guess was the machine, whose load average was 400. A second run, at about 60, passed. But the validators had not
recovered when the load fell, which suggested a state that sustains itself. Blocks had been larger in the failed run, because
views were slow. One-second blocks instead of 250 ms ones reproduced the failure at a load average of 40.

A source queues up to 256 requests for each peer, in order. The requester gives up on a request after 10Δ, or gets the block
elsewhere, and cannot cancel it. Once the queue is longer than that, the source spends its rate on answers that nobody awaits,
and each timeout adds another request. The probe that limits answers starts only when a chunk is sent, so it does not see this
queue. The simulator serves a chunk at once, and so cannot show it.

## Options

| Option | Verdict |
|---|---|
| A shorter queue | Not built. The right length depends on the chunk size, which ranges from 8 KiB to 1 MiB. |
| A message that cancels a request | Not built. It changes the protocol, and a deadline is still needed when it is lost. |
| Drop a request that has waited half the requester's timeout | Chosen. The other half is for the answer's way. |

## Result

`fault_harness run --validators 7 --rate 300 --memo-bytes 2048 --gap 15 --faults rolling-wipe`, one run each, side by side on a shared machine:

| | Outcome |
|---|---|
| Before | The fifth wipe was still not allowed after 180 s. |
| After | All seven wipes took 94 s, and no wait exceeded 39 s. |

That run is now the case `slow-sources` of `.ci/check-faults`. The core's queue of 64 answers for each peer, which the data budget
drains, has no such deadline. It was not tested with enough requesters to fill it.

## The same collapse in the queue of answers

The peer budgets later put a second queue before the block server, and it had no deadline. One seed in about 170,000 showed the result (`overloaded-sources.toml`).
Fifteen joiners and three founders downloaded blocks from sources with a data budget of 1 MB/s. They stayed 60 to 120 blocks behind, and the change had not activated 70 s after stabilization.

I first computed that demand was near the sources' capacity, and meant to raise the rate of answers. The trace showed otherwise: a joiner that needed block 182 received it four times, between
blocks 11, 57 and 103, which it had long had. That queue now drops a request after the same 5Δ, unless it is the peer's last. The run then ends 2.7 s after stabilization.
