# Congestion collapse on a saturated link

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
(`withhold-large`, 31 validators). `docs/testing.md` has the run on real machines.

The same record showed a validator that reported itself ready 31 durable blocks behind its peers. Readiness compared
the network's height with the *sequenced* height, which can be 32 ahead of the durable one. It now checks both.
