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
- **The return to the direct path lost the messages in flight.** In 4 of 6 runs, receipts took over 2 s after the repair. The old tunnel now drains for 1 s, which left 1 of 6.
- **Descriptors for tunnels raised the required limit on open files** from 2,159 to 2,333 at 150 validators, which could have stopped an upgrade. They now come from the share of unauthenticated connections.
