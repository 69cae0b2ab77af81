# Making the simulator predict the machines

## Problem

The simulator charged for jobs and for the sender's bandwidth. On 150 machines, packets and one network thread decided the latency, so lanes that passed it
were 0.1 to 0.2 s slower there, and collapsed at 200,000/s.

## The model

- **One network thread** takes every packet in both directions. A flat 0.1 ms per message cannot be right: at 160,000/s a validator has 29,000 messages a second.
  So a message joins a packet that its connection still has queued, as under TCP, which bounds the backlog.
- **The consensus thread** handles an input at once and delays its outputs. That needs no further event, and reorders nothing.
- **Cores are shared.** Jobs other than consensus jobs wait for the core time that all other work has used.
- **Slow machines** are slow at all of this.

Three parameters were fitted. The other costs are estimates from the profiles in `throughput.md`, `node-threads.md` and `peer-transport.md`. The parts were not measured one at a time.

## The fit

Commit 7d45293 has the model with the lanes, consensus and client of 5e03e78. Commit 3014ec1 applies to it, and adds `is_adversary_limited`, which rows marked * use.
Each cell is one run's p99 in ms, from 9 to 20 s of load. A second figure is seed 2.

    morrow sim run --scenario honest --seed 1 --rate 20000 --views 3 --duration 16 --set machine.clock_error_ms=3 \
        --set load.busiest_bank_percent=40 --set load.warmup_ms=3000 --set network.is_adversary_everywhere=false \
        --set machine.packet_cost_ns=35000 --set machine.kibibyte_cost_ns=2800 --set machine.slow_machine_percent=50

| µs per packet, per KiB; slow machines | No faults | 200 ms blocks | `withhold-votes` | `saturate-lanes` | 160,000/s | 200,000/s |
|---|---|---|---|---|---|---|
| The machines | 1,429 | 756 | 1,041 | 4,620 | 2,022; 2,262 | 10,663, 31% unfinished |
| 50, 4; 20% | 1,564 | 863 | 1,072 | | | |
| 35, 4; 20% | 1,388 | 636 | 1,017 | | | |
| 40, 4; 20% | 1,406 | 805 | 1,041 | 1,824 | 7,053 | |
| 40, 2; 20% | | | | | 1,078 | |
| 40, 3; 20% | | | | | 1,352 | 13,075, 28% |
| 40, 3.2; 20% * | | | | 2,898; 1,104 | 1,205; 1,073 | |
| 40, 3.6; 20% * | | | | 2,126 | 1,391 | |
| 36, 3.4; 45% * | | 763 | | 3,638 | 11,027 | |
| **35, 2.8; 50%** * | **1,392** | **665** | **1,024** | **3,853; 3,389** | 1,289 | 13,811, 35% |

The last row is the default. It is within 15% in the first three columns, and shows the collapse. **Saturation is 17% and 27% too low**, and 160,000/s 40%.
The validator's CPU time is too low as well: 0.24 core against 0.33 without faults, and 0.97 against 1.04 saturated.

I expected the cost per byte to decide saturation. It does not, because the data rate adapted to it. Slow validators fall behind at any setting,
and the p99 depends on whether their banks send over 1% of the traffic. The share of slow machines was what moved it.
160,000/s is at the edge of collapse, where 10% more per byte turns 1.4 s into 7 s, so no fit of that point would be robust.

The lanes with budgets are a test that the fit had not seen. With 40 µs per packet and 20% slow machines, the simulator gave 1,337 without faults, 1,136 at
160,000/s and 1,453 at 200,000/s. The machines then gave 1,356, 1,100 and 1,391. It was too low for saturation, 685 against 1,054, and for 200 ms blocks, 575 against 702.

## Speed

Time goes to cache misses: 150 validators take turns, and each message touches state for one pair of them. The machine was overloaded, and equal runs differed by 20%.

| Change | CPU seconds, three runs of each |
|---|---|
| The newest batch's statements inline, at 20,000/s | 20.5, 21.2, 23.1 to 17.2, 18.5, 19.2 |
| A validator set's count beside its first words, and inlined accessors | 21.5, 21.8, 24.0 to 19.8, 21.1, 21.4 |
| Huge pages, light load; reverted | 4.5, 4.7, 4.8 to 5.1, 5.8, 6.1 |
| Huge pages, 20,000/s; reverted | 12.7, 15.0, 15.4 to 13.1, 13.3, 13.5 |

A first trial of huge pages seemed to gain 20%. The process had turned them off, so that was the noise.

**Both targets are missed.** In one run without LTO, 150 validators made 2.6 views per CPU second, and took 4.3 s per simulated second at 20,000/s.
The release build of 5e03e78 beside it made 4.8, and took 3.0 s. Not tried: prefetching, and running the sites on separate threads.

## Every constant of the model

**Time** advances in ticks of 0.1 ms. The events of one tick run in the order in which they were scheduled. Monotonic clocks do not drift.

**A message** waits for its sender's bandwidth, and then takes half the round trip between the two sites, plus up to 1 ms of jitter. One message in a hundred
takes up to 20 ms more. The receiver reads it at its next poll, which comes every 3 ms at 150 validators. Each pair of validators has a control and a
bulk connection, and each connection keeps its order. Bulk frames wait for the node's own write pacer. Hostile validators reach each other with no delay.

**Packet loss** is off by default. A lost packet delays its connection by 1.25 round trips. If it was the last packet of a message, nothing reveals the
loss, so it costs a timeout of a round trip plus 200 ms. Control messages other than reports then also take the bulk connection, as they do in the node.
TCP's congestion control is not modelled.

**A receiver** has one link and one network thread, which handles both directions at 25 µs a packet and 1.8 µs a KiB. A message shares the packet that its connection
still has queued. Up to 45 ms of bulk data can queue before other traffic. A longer backlog stays in the senders' sockets, as under TCP's flow control,
and the connections that have data share the receiver equally. Clients' packets cost nothing.

**A disk** has two logs, each with one sync at a time. A sync takes 0.25 to 0.75 ms, plus its data at 280 MB/s. Each disk also stalls for up to 30 ms about
every 10 s. A vote waits for every sync that the storage code makes for it. Reads take no time.

**A machine** has four cores, of which the host takes 20%. The consensus thread's outputs wait for its inputs, signatures and socket writes. Each job
priority has its own pool of threads, and all but consensus jobs get only the core time that is left. `crates/morrow-sim/src/runtime/cost.rs` has the costs. Half of the
machines take up to twice as long for everything, while hostile validators have free CPUs and disks. Wake-ups, metrics and logging cost nothing.

**The host preempts** the network, consensus, worker and disk threads, each independently. A machine with the share s loses slots of 3 ms with probability s, and
pauses for 39 ms with probability s² / 2. The share is 8% at the median and about 40% at the slowest of 150 machines. Half of its variance is drawn anew every 30 s.

**Each honest bank** runs one production client at its own site, with no timeout. Client connections have no faults and no heartbeats.

**Keys** are dealt from the seed, so the key ceremony is not simulated. The adversary holds its members' keys, and no honest validator's randomness.
By default, a model curve replaces each group by a 61-bit field and each Ed25519 signature by a checksum, at the same virtual cost. The
verification code above it is the production code, and all linear relations hold, so attacks with offsetting shares behave as on BLS. It is insecure, and only the simulator can select it.

The model is [fitted](uneven-machines.md) to 150 real machines, and tends to be too slow. On 31 other machines, it predicted 11 of 16 medians within 15%, and the rest up to 32% too high.
In two held-out attacks on 150, its rounds were 1 to 40% too slow, and its median latency 11 and 16%. `scripts/check-machine-model` repeats that comparison.
The `saturate-lanes` scenario also sets `ingress_mbit_s` to 720, at which the slowest
machine receives as little as the slowest real one did. The rates of delay spikes and disk stalls are assumptions.
