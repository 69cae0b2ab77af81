# Review of the confirm round, the measured timeouts and the relays

A model that wrote none of this code tried to break it, mostly by reading and with scripted clusters of 4 to 10 validators. It is not a proof.

## What broke

| Find | Evidence | Outcome |
|---|---|---|
| From age 6, the wait before rank 0 followed each validator's own timeouts. One false claim to one validator during an outage made it wait while the others closed every rank. | Four validators needed 5 to 7 views and 16 to 20 s on a stable network. Seven and ten needed 2 or 3 views instead of 1. | The wait uses Δ. "A longer timeout is always safe" was true of every wait except this one, which delays a validator's own participation. |
| One false claim let the backoff double to 20Δ. | A block followed a 9 s partition after up to 22 s. | [Fixed](backoff.md) |
| Readiness and admission followed the backoff, which a stall raises. | By reading: ready for up to 62 s without a block. | They follow only the measurement. |
| Hostile blocks lower the backoff. | 64% hostile blocks beside a sync of 10Δ. | [Fixed](backoff.md) |
| A stall of a validator's mesh thread made peers replace healthy links with tunnels, whose handshake needed no such thread. | A stall of 2 s lost the message that was sent during it. | The handshake waits for that thread, and a replaced direct link drains. |
| A relay that stalled after the first TLS message won the race, and held it for the handshake timeout. | One attempt per 6.3 s on real processes. | It costs two round trips and 500 ms. |
| A requester's share of a relay's bytes was below what one peer may send. | By reading. | Unused bytes can be borrowed. |
| Tests of timeouts on links just under Δ ran with the delay estimate, which could hide a timeout that is too short. | By reading. | They also run without it, and pass. |

## What held

| Attempt | How | Result |
|---|---|---|
| Close a confirmed rank after a power cut, with f + 1 close votes waiting | Scripted test | The candidate is in the log. The validator confirms again. |
| Deadlock of a guarded view, which has no overall timeout | 60 runs with exactly a quorum, random losses and four power cuts each. In 20, one rank had both a confirmation and a close vote. | All finalize after the losses end. These runs also pass without the resend of confirmations, because a later rank replaces the lost one. |
| Split honest votes through a late candidate, or through votes that count as confirmations | Reading | A validator that has passed a rank never closes it, and a restart passes it again from the log. |
| The probability | Reading | The committee and the last m ranks are unchanged, so it stays C(49, 18) / C(150, 18). |
| List an honest proposer on a stable network | Reading, and 300 simulations with links of 0.88Δ and fixed timeouts | None was listed. No unit is below Δ. |
| Raise the estimate on a stable network | Reading | The honest peers alone fill the fastest quorum. With one of them absent, a hostile claim decides until it returns. |
| Leases, id lifetimes, clock tolerances and the handover's window | A search for every reader of the estimate | None reads it. |
| Impersonate a peer through a relay, or direct a relay to another address | Reading | TLS runs from end to end, and the relay dials only its own configured neighbors. |
| Cost of 49 validators that are down | Reading | No honest neighbor claims them. Each false claim costs one attempt a minute, after its backoff. |
| Ordinary faults on seven processes, two of which withheld their votes | One harness run before the fixes of the backoff and the relays: partial partition, one-way loss, pauses, a kill of all, a blackhole, slow links and slow syncs | No violation. The longest gap between blocks was 1.9 s. |

## Not tried

Networks of 150, a quorum below n - f, relays under heavy load or across a handover, and a real hostile relay process. By reading, relays that stall can hold
three of a requester's attempt permits per hostile target. At the lowest limit on open files there are 33, so an honest request could wait behind them.
