# Review of the flow control

A model that had not written the flow control attacked it with new behaviors and scripted tests. This is no audit.
Unless stated, a figure is the honest p99 of one simulated seed with 150 validators, 49 of them hostile, over 8 to 11 s.

## Faults that were fixed

| Attack | Before | After | Control |
|---|---|---|---|
| `release-backlog`, 100/s | 3.32 s | 0.85 s | 0.93 s with `withhold-votes` |
| `hide-ancestors`, 100/s | 2.92 s | 0.89 s | The same |
| `fill-pool`, and a 5 s partition of a bank that sends 6,000/s without failover | 37.3 s | 8.08 s | 8.13 s without the attack |

The first two fixes were simulated together. Their scripted tests show them separately.

### A backlog at the fewest holders

Hostile reports made batches available at 42 honest holders only. Their 42 echoes are below f + 1, so nobody else fetched anything, but the batches
left their windows. The lanes stored 80 MB that way, and one block then made 59 validators fetch it all. A batch now leaves its window when it is
proposable, which means that every honest validator will fetch it.

Fetching at f + 1 reports was rejected, because one honest holder per fork would multiply the traffic.

### Ancestors that nobody else knows

A validator fetched a finalized tip's ancestors in parallel only if they had f + 1 reports. With 42 holders they have fewer, so each batch took a
round trip. In the scripted test a receipt took 1,170 ms, and now takes under 600. The wait also walked every chain again after most inputs,
which was over half of the simulator's CPU time.

Raising the availability threshold to 2f + 1 was rejected, because a leader would need 148 reports. Trusting 42 reports was rejected, because 49 hostile
validators could get an unsigned batch stored. So the ancestors are guessed, and an answer stays outside its lane until a child names it. Each reporter
counts for only as many batches as an honest one reports.

### A lane that was stuck until its lease ended

During an owner's outage its window decayed at the receivers. Its large batches then needed the shared window, which hostile lanes occupy with
a few shards. Two changes were needed:

1. A receiver narrows a window over a lease. Alone, that gave 7.90 s for a lane that had been busy for 15 s, and still 37.3 s after 5 s.
2. An owner sizes its batches for that window. This was expected to slow a sudden step, but a step to 80,000/s with half at one bank went from 1.82 to 1.55 s.

Always admitting one batch, or keeping each lane's peak window, was rejected by calculation: both allow a backlog of 50 to 80 MB again.

### Smaller faults

- Tiny shards took as many packets as real ones for less cost. In the scripted test they caused 1,414 broadcasts against 582. They now cost as much as the smallest honest ones.
- Standby validators forwarded their shards even if the batch was already proposable. The flow control's author noticed this one.
- A peer that downloaded over 32 MiB/s from one source lost its next request, and started the block again. Its answers now wait for its budget. This was found outside the review.

## What held

| Attack at 20,000/s, after the fixes | All banks | The busiest bank |
|---|---|---|
| `withhold-shards` | 1.06 s | 1.33 s |
| `saturate-pulsed` | 1.25 s | 1.31 s |
| `flood-batches` | 1.35 s | 1.70 s |
| `repeat-shards`, before the change of batch sizes | 1.51 s | 1.64 s |
| `saturate-withhold` | 1.51 s | 1.85 s |
| `saturate-unpaced` | 1.52 s | 1.85 s |

These runs last 8 s, so they include the start and only about one pulse. The slowest network thread is up to 97% busy.

- With half of every pool filled, a step to 10,000/s at one bank had 1.32 s, and 1.31 s with votes withheld. The guess that receivers would drop enough of its data to delay it was wrong.
- In scripted tests, request floods did not stop a catch-up, and inconsistent accusations and votes listed no honest validator across restarts.
- No attacker caused a panic, broke a reservation or got an unsigned transfer ordered.

## Still open

- By calculation, lanes that first earn wide windows can still hide about 50 MB. That was not simulated.
- Five silent peers can hold all download attempts for up to 16 s after an outage. Replacing them sooner would send further chunks into a slow link.

## Runs that exhausted the memory

Seven lane attackers were combined with withheld votes and random outages at 7 and 16 validators. 63 of 70 runs ended with no violation. The other seven were
`saturate-pulsed` in a scenario file, which neither scales the 128 MiB window nor shares blocks. They were stopped, at up to 77 GB.
With the scaled window all seven end with no violation.

The one that was examined is no livelock. With `sharing = "blocks"` it ends after 26 virtual seconds in 350 MB. Without it, memory follows the data budget:
1.4 GB at 4 MB/s, and 3.0 GB at 8 MB/s, where both settings give the same trace. That predicts 25 GB at the default budget, and the rest is unexplained.
