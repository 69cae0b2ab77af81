# Routing around broken links

## Problem

A vote's signer is its connection's peer, and only certificates are forwarded. So in release 0.4.0, broken links stopped all receipts until their repair, although every two running
validators reached a common third. With f validators down, two broken links were enough.

## Options

| Option | Verdict |
|---|---|
| Forward votes and proposals in the protocol | Every message would need its own signature, and blame could no longer follow the connection. Batches and reports would need the same. |
| Carry tunnels as frames inside the existing links | It saves about three round trips per tunnel. But each needs its own flow control, and the consensus thread would copy other validators' data. |
| **A TCP connection per tunnel, with TLS from end to end** | Chosen. The core does not change, a relayed link is an ordinary socket, and TCP provides the backpressure. |
| Keep the requester's TLS session with the relay around the tunnel | It encrypts twice, and needs a second kind of link. Without it, an attacker on the path can use one tunnel's budget, or break that tunnel, which it could do anyway. |
| Try every member as a relay | With 49 of 150 down, each validator would keep making handshakes for 49 peers through 100 relays. |
| Take the candidates from the health claims | They list timely voters, and in a stall no vote is timely. Links announce their neighbors instead, and only after a change. |
| Share the failures of relays between peers | A hostile peer could refuse every honest relay, and so move the hostile ones to the front. |
| Wait until the link closes | That takes 3 to 3.5 s, which leaves too little of the 5 s in which blocks should resume. A probe finds a silent link in about 1 s. |

A relay could pass heartbeats at once and hold the data between them. So a probe follows all data in a tunnel, one at a time. A hostile relay can still add delay up to a
round trip of 2Δ, which the protocol allows for any link.

## What I got wrong

- **A relay made its own stop look safe.** The two ends exchange timely votes again, so `/safez` would have counted their link. It now counts only direct links.
- **An idle bulk tunnel stayed at a slow relay,** because without data it has no probes. The test of a slow relay found it. The bulk link now follows the control link's route.
- **The return to the direct path lost the messages in flight.** In 4 of 6 runs, receipts took over 2 s after the repair. The old tunnel now drains, which left 1 of 6.
- **A tunnel replaced direct links that were about to recover.** With f down and a needed validator cut off for 1 s in every 3, the p99 rose from 2.7 to 3.2 s to 4.1 to 4.5 s, because the old link's
  retransmissions were dropped. A second model found that a stalled consensus thread had the same effect: a handshake needs no such thread, so any tunnel looked faster.
  A replaced direct link now drains too, any byte cancels the search at once, and the target answers a relayed handshake only after a turn of that thread. Two runs then had 3.8 and 2.8 s.
- **A relay could stall after TLS,** outside the race, and so cost 6 s instead of half a second. The same model found it. That step now gets two round trips plus 500 ms.
- **A fixed share of a relay's budget was too small** for a busy peer at 150 validators. A requester may now borrow unused bytes.
- **Descriptors for tunnels raised the required limit on open files** from 2,159 to 2,333 at 150 validators, which could have stopped an upgrade. They now come from the share of unauthenticated connections.

## Measurements

Seven processes on three emulated sites, at 2,000 transfers a second, with packets dropped below TCP for 25 s. Each cell has the p99 and the longest time between receipts, in seconds.
Other work saturated the machine during the runs with relays, and not during those of 0.4.0. Most of them preceded the last three fixes above. Every transfer got its receipt.

| Fault | 0.4.0 | With relays |
|---|---|---|
| Three cannot reach three others; four runs | 26.9; 26.6 | 2.1 to 2.5; 1.1 to 3.2 |
| f down, two broken links; four runs | 26.8; 26.9 | 2.1 to 2.9; 1.1 to 3.1 |
| f down, one validator's packets to two peers are lost | 26.2; 22.8 | 2.2; 2.0 |
| Four validators, one down, one broken link | 26.3; 24.8 | 2.7; 2.4 |
| The same at 20,000 a second | | 3.0; 1.9 |
| f down, one broken link | 2.3; 1.7 | 1.8; 1.4 |
| Two sites lose their link; two pairs | 1.5, 2.2; 1.0 | 1.3, 1.6; 1.2 |
| A bank's validator loses three peers | 3.6; 1.1 | 1.7; 1.0 |
| The same without failover | 25.6; 1.0 | 1.7; 1.1 |
| 16 validators, of which seven cannot reach eight | | 2.4; 3.1 |
| 10 validators, f down, six links lose one direction | | 2.5; 1.8 |

These runs had a raised scheduling priority. Without it, the first three rows had a p99 of up to 5.5 s.

With 10 of 31 validators killed or frozen, two sampled survivors each made 10 requests for tunnels within 2 s of the faults, and none in the next 25 s. Those 31 processes overloaded their cores, so their latency says little: the longest gap was 1.5 to 10 s in four
runs with relays, and 10 and 12 s in two runs of an earlier build. Relays were not run with more than 31 validators.

## The exact rules

| Step | Rule | Reason |
|---|---|---|
| Detect | A control connection whose data has no reply is probed. It is *delayed* if nothing arrives for 2Δ + 250 ms more, which takes about 1 s in all. So is one that [only trickles](bugs/trickling-link-gets-no-relay.md). | The connection closes only after 3 s. It stays open while a relay is sought, in case it recovers. |
| Find | Validators tell each other whom they reach directly. Only those that claim the peer are asked, in random order, one every 500 ms. | Nobody claims a validator that is down, so it causes no further requests. |
| Open | The relay dials the peer's address from its own `peer.addresses`. The peer answers only while its consensus thread runs. The bulk connection follows the control connection. | A requester cannot direct it to any other address, and a stalled peer is no broken link. |
| Replace | A probe follows all data in a tunnel. Above a round trip of 2Δ, another relay takes over if it is a quarter faster. None gets a second turn before the others. | A hostile relay can drop, stall or slow a tunnel. If every path is slow, a change gains nothing. |
| Return | The direct address is dialed every 250 ms, and its path must [carry padding](bugs/bulk-tunnel-uses-lossy-relays.md). After any change of route, the old connection still delivers for 3 s. | Neither a repair nor a short outage loses a vote. |

Repeated changes of one connection's route wait for 1 s, doubling up to 64 s. [Limits](../docs/reference/limits.md#fixed-limits) has the relay's budgets. A path has at most one relay, and the simulator models none.
