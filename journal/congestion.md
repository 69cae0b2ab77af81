# Congestion collapse on a saturated link

`lane-leases.md` has the design that replaced parts of this one.

## Problem

Every overload test had been short of CPU time. The independent check instead capped the links: 4 validators on
separate machines, 20 Mbit/s each, 4 KiB memos, a roofline of about 490 transfers/s. At 300/s the median latency was
6.5 s. From 500/s there was no receipt for six minutes, and up to 60 s passed without a durable block. One validator
queued 2.2 GB of batches for the 30 MB that were ordered. No answer was wrong.

An owner repeated every batch that few had reported after 5Δ, up to half its window. Once one window took longer
than that to send, each repeat queued behind the last. Fetches did the same, and so did block downloads. The earlier
fix for a fetch storm (`throughput.md`) had only bounded one of the three, with a timeout that was capped at 10Δ.

The simulator had modelled bandwidth all along. No scenario had set it low. It reproduced the collapse at once.

## Options

| Option | Verdict |
|---|---|
| Back off exponentially | Any cap collapses on a slow enough link, and a high one delays recovery from a partition by as much |
| Drop duplicates in the send queue | Misses what the kernel and the network hold, and the simulator would not run that code |
| The driver reports its queue lengths | The same blind spot, and a new input for both drivers |
| Acknowledge every bulk message | n^2 more messages in the normal case |
| **A probe behind the data, echoed on the control channel, sent only when something is about to be repeated or was just served** | Costs nothing in the normal case, and one more resend period after a real loss |

Answers are gated by the age of the unechoed probe, not by bytes. A byte window small enough for a slow link would
have throttled catch-up on a fast one.

A second feedback loop came out of reading the code, and was not measured by itself. A lane's window grew with its
bytes per *block*, so late blocks widened the window, which made blocks later. It now grows with bytes per interval.

## Result

Simulated, 4 validators, 20 Mbit/s, 4 KiB memos, 40 views, with the busiest bank at 40%:

| Offered per second | Before: acknowledged, p99 | After |
|---|---|---|
| 300 | 4,978, with 6,184 unanswered, 74.8 s | All 11,319, 3.2 s |
| 450 | 7,267, with 9,287 unanswered, 93.1 s | All 16,764, 6.9 s |
| 1,000 | 5,364 in 108 s | All 36,116, 45.4 s |
| 6,000 | 7,245 in 108 s | 47,608 in 109 s |

The scarce-data attack, which depends on repeated answers, did not get worse: p99 1,939 ms before and 1,877 after
(`withhold-large`, 31 validators).

## Probes were not enough

On real machines the collapse was gone, but the check still failed. The simulator lets votes pass bulk data, and a real
link does not: the lane windows alone kept about three seconds of data in the network's buffers. Votes waited behind it,
control connections reached their 3 s timeout, and the slowest validator fetched what was already queued for it.

So a busy lane now limits its own rate by the probe's round trip, as delay-based TCP variants do. A smaller fixed window
was rejected because 200,000/s needs 12 MiB, and a fixed socket buffer for the same reason.

Four machines at 20 Mbit/s, one run each, with the flood of 10,000/s lasting 240, 100 and 50 s:

| Version | Longest gap between blocks | Fetched bytes per batch byte | Control disconnects per validator | Memory |
|---|---|---|---|---|
| Probes | 29 s | 0.28 | 18 to 29 | +10 to 57% |
| Plus the rate limit, and no early fetch from an owner that is still delivering | 5.9 s | 0.26 | 2 to 6 | Flat |
| Plus a pause while a probe is overdue, a cut scaled by the round trip, and later fetches while congested | 1.6 s | 0.08 | 0 to 1 | Flat |

The second row's gap came at the start of the flood: the lane's rate in its first second is the window's, not the link's,
and cutting it by a quarter per round trip took several round trips of over two seconds each.

The limit has a cost on fast links. When 150 machines run out of CPU time, probes are late too, and some lanes throttle.

## Readiness

The first record also showed a validator that reported itself ready 31 durable blocks behind its peers. Readiness compared
the network's height with the *sequenced* height, which can be 32 ahead of the durable one. It now checks both.

## Open

In the full check, with a flood of 240 s, the longest gap was 1.5 s and memory was flat, but only about 240 transfers a second
were ordered, half of what the links carry, and 3,627 got a receipt within the client's 10 s. The client sends its oldest
transfer first, which is the one closest to its timeout. Newest first under overload has not been tried.
