# Lost votes

## Problem

With f validators crashed or withholding, every quorum needs every honest validator. At n = 150, 67 of those votes cross between sites, so 1% loss hits half of all
rounds at each validator. A vote is usually the last packet on its connection until the next round. Nothing reveals its loss, and TCP repeats it only after a
round trip plus 200 ms. A remedy must not add packets to a healthy network, because each costs about 0.1 ms of one thread on the reference machines.

## One path

`scripts/tcp_probe.py votes`: two machines with Linux 7.3, a round trip of 60 ms and 1% loss each way. Each of 30 connections carries four votes a second, 70 to 80 ms
apart. Cells give the delay above the path's, in milliseconds, for both directions, from 3,600 votes each.

| Variant | p99.5 | p99.9 | Segments per vote |
|---|---|---|---|
| CUBIC | 142, 143 | 322, 280 | 1.5, 2.0 |
| BBR | 142, 142 | 330, 289 | 1.5, 2.0 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 143, 142 | 338, 289 | 1.5, 2.0 |
| `TCP_RTO_MIN_US` of 50 ms | 141, 213 | 188, 242 | 1.5, 2.1 |
| The same with 20 ms | 205, 178 | 217, 180 | 2.0, 2.1 |
| A trailer: a second segment after each vote, whose acknowledgement reveals the loss | 84, 85 | 87, 88 | 3.1, 3.7 |
| **The vote on two connections** | 3, 7 | 3, 61 | 3.1, 4.1 |

I expected the shorter minimum timeout to win, because it is one socket option. It shortened the longest delays and lengthened the common ones, and it needs a recent kernel.
Any repair by TCP costs at least a round trip. Only a copy that is already on its way costs none.

## Design

A copy travels on the same peer's bulk connection, which exists anyway. UDP would need its own authentication and firewall rule, and a third connection its own heartbeats.

- Both ends number a control connection's messages. A copy carries that number and an id from the connection's TLS secret, and is delivered only if it is the next one.
  The core therefore sees each message once and in order, as before.
- Copies start once the kernel reports a retransmission on that connection that the peer did not call a duplicate, and stop 60 s after the last one. The first loss is unprotected.
  The machine's own counter in `/proc/net/snmp` would react sooner, but one hostile peer could then turn on copies to all.
- Copies count toward the peer's rate limit on the control channel. One that would wait behind 64 KiB of queued data is dropped.

## Validators

27 live validators of 40, with 3 cores each, in three sites with round trips of 30, 60 and 80 ms. 60,000-byte packets, 200 ms blocks, 5,000 transfers/s, which gives each link the
bytes of 20,000/s at n = 150. The binary is commit c37c372, before the lane budgets, with the switches of b0f88fe. Variants alternated, in runs of 20 s with every history checked.

| Variant | Receipt, p50 | Receipt, p99 | Notarize, p99 | Stored votes, p99 | Writes/s |
|---|---|---|---|---|---|
| No loss, one run. No copy was sent. | 509 | 809 | 100 | 92 | 1,180 |
| 1% loss, no remedy | 768, 749, 756 | 1,122, 1,086, 1,086 | 200, 190, 190 | 200, 190, 210 | 1,250 |
| Trailers on control connections | 805, 785, 793 | 1,162, 1,108, 1,197 | 230, 200, 190 | 220, 210, 220 | 1,240, and 1,110 trailers |
| A packet for every copy | 621, 612, 603 | 887, 1,038, 811 | 120, 130, 100 | 100, 100, 100 | 2,060 |
| **Copies of reports wait for the next other message** | 664, 635, 646 | 976, 848, 870 | 120, 140, 100 | 110, 99, 100 | 1,690 |

Copies return the vote rounds almost to their times without loss. Holding the reports' copies costs 36 ms at the median and nothing visible at p99, and saves half of the added writes.
I chose it because packets cost more at 150 validators than here. Trailers gained nothing, against the prediction from one path, and I did not find out why.

What remains is lost batch data, which is not copied: a batch takes 280 ms to become available at p99, against 150 ms without loss, and more batches miss their block.

## Losses that the load causes

At 160,000 transfers/s on 150 machines, each host retransmitted 133 segments a second, against 44 under 1% loss at 20,000/s. Every link then counted as lossy, and a validator
sent 7,600 copies a second beside 5,200 control writes. The copies themselves cannot tell the two cases apart: 3.9% overtook their originals in one, and 3.8% in the other.

| Rule | Verdict |
|---|---|
| A higher threshold of losses | The load causes more of them than the faulty path does. |
| Stop while the validator's total bulk traffic is high | One flooding peer would turn off the copies to all. |
| Stop while the link's sent bytes are high | The second-busiest lane sends 26 MB/s at 20,000/s, and every quorum needs its validator's vote. |
| **Stop while the link's bulk traffic is high in both directions** | Chosen. It is about 180 KB/s each way at 160,000/s, and 30 to 40 KB/s at 20,000/s. The limit is 84 KB/s at n = 150. |

A path that loses packets is therefore unprotected above about 70,000 transfers/s. The rule was derived from those counts, and no pair of runs has timed it alone.

## What failed

- **The first comparison measured the machines.** It ran on one-core validators with 1,500-byte packets and a build without link-time optimization. Validator and tunnel nearly filled the
  core, so each remedy's extra packets cost what it gained. The p99 was 2,769 and 2,063 without a remedy, 1,648 and 4,725 with a packet for every copy, 3,555 and 2,457 with trailers, and 2,776 and
  2,481 with copies and trailers on bulk connections. On a machine without spare CPU time, expect no gain.
- **Fewer packets on a healthy network.** About half of a vote's segments are bare acknowledgements. Turning `TCP_QUICKACK` off before each write should let them ride on the next vote, now that
  real delays separate the rounds. The hosts sent 4,485 segments a second against 4,572 with 1,500-byte packets, and 6,562 against 6,770 with large ones, which is within the noise. Removed.

## The exact rules

TCP needs over 200 ms to repair a lost vote, because no later packet reveals the loss. Every 2 s, a validator asks Linux whether
each control connection has lost a packet. For the next 60 s, it then also sends that connection's messages on the same peer's bulk
connection. The receiver takes whichever arrives first, once and in order. Copies stop 8 s after a loss, or 60 s if the peer says that one arrived first.

Under heavy load the validators' own traffic causes the losses, and copies would add to it. So a peer gets none while its bulk connection carries over
12 MiB/s / n in both directions, which an even load reaches at about 70,000 transfers a second.
