# The simulator's event loop and checkers

## Problem

A view at n = 150 has about 133,000 deliveries, so 10 views/s leaves 750 ns for each, the validator's
own work included. At n = 4, 3,000 views/s leaves 333 µs for a view with real storage code and real
clients. The trace must still cover every message, write and timer.

The designs marked "not built" were rejected by estimate.

## Event queue

| Option | Verdict |
|---|---|
| A binary heap | Not built: 22,000 deliveries are in flight per round, so about 14 levels per operation |
| One entry per broadcast and site | Not built: all copies would arrive together, so no link could have its own jitter, loss or order |
| **A timing wheel of 0.1 ms ticks** | A push appends 8 bytes to a bucket. All copies of a message share one slab entry. Buckets are reused last in first out, and a bitmap skips the empty second between blocks. |

Time is therefore rounded up to 0.1 ms per step. A receipt takes about 20 steps, so its latency is
about 1 ms high. In the profile at n = 150, pushes take 1.6% of the time, the loop 4.1% and sending 2.0%.
The validators' vote tally, mostly cache misses, takes about 20%.

A timer that moves later stays in the queue and is armed again when it fires, so nothing is ever
removed.

## Trace hash

A message is encoded once per send, which also gives its size for the bandwidth model, and hashed with
XXH3. A delivery mixes that word, the time and the receiver into 128 bits with two multiplications.
Text is produced only for a sink, and a test shows that a sink does not change the hash.

## P2 against the disks

| Option | Verdict |
|---|---|
| Reopen a power-cut copy of every disk at every receipt | Not built: an open reads the whole duplicate window, so a run is quadratic |
| Count stored votes | Not built: it checks the protocol against itself, and a driver that reports a sync early passes |
| **A mirror of each disk that changes only when a real sync returns** | Checked at each block's first receipt. The same function runs on reopened copies at heights 4, 8, 16 and so on, which checks the mirror. |

The driver appends a group of records only after the previous sync has ended. Appending at once would
make records durable before they are reported, and would hide a vote that leaves too early.

## Seeing an accepted invalid share

A missing blame event cannot show it, because a late share may never be checked. The simulator instead
classifies each hostile vote once, with the signer's own key, and wraps the verifier to look for those
votes in each job's verified set.

## Seeds

The checker holds the dealer's secret and computes seed(v) itself. That is stronger than comparing
validators with each other: an adversary that steers all of them alike is still caught.

## Stabilization

Counting from the end of the last fault is wrong when faults lose messages, because the model assumes
that they arrive. The allowance for resends was set to 30Δ before the first run and has not been
raised. The failures just after it were real bugs; see `simulator-findings.md`.

## Speed

The first build, on a loaded machine, ran 2,500 views per CPU second at n = 4 over 10,000 views, and 8.9 at
n = 150. The profile at n = 4 had one avoidable entry: the duplicate window counted its keys by
visiting 300 groups per block, 3.4% of the time. It now keeps a count. The rest is flat, with no function
above 6%. Later runs gave 3,100 to 4,900 over 3,000 views and 9.0 to 12.8; the spread comes from other
processes, and is larger than that change.

No run had an idle machine, so 10 views/s at n = 150 is met in some runs and missed in others. The next
gain is in the tally: adding a vote takes 19% of the time, and dropping a known certificate 6%.
