# The clients' exact rules

The client guide keeps what a caller acts on. These are the rules behind its shorter statements, for maintainers of the Rust and Python clients.
[Failover](client-failover.md), [spreading](client-spreading.md), [overload](client-overload.md), [credit](client-credit.md) and [connections](client-connections.md) give the reasons and measurements.

## Failover

Transfers go to the preferred validator while it is healthy and has capacity. Otherwise they are spread over the others, in a
random order that each client draws for itself. A receipt is overdue after one block interval plus 8Δ. On a slower network, the median of the validators'
[delay estimates](../docs/internals/protocol.md#the-timeout-unit) replaces Δ. The Python client uses the highest one that f + 1 validators have recently sent it. The times
below are for one-second blocks and Δ = 100 ms.

| The validator | Noticed after | Its transfers in flight |
|---|---|---|
| Closes its connection | At once | Move at once |
| Sends a false receipt or a false `invalid` | At once | Move at once |
| Says `pruned` within the id's lifetime | At once | That transfer moves |
| Says a false `expired` | With the transfer's receipt | That transfer moves at once |
| Sends no heartbeat | 800 ms | Move together |
| Has no receipt in a block that holds a transfer sent 400 ms later | 300 ms after that block's receipts | Move together |
| Otherwise withholds or delays receipts while others deliver | 1.8 s | Move together. If it still delivers older ones, it must trail others by 600 ms, and they move after 7.2 s. |
| Says `busy` | At once | That transfer moves, and the validator is [paced](#choosing-a-validator) |

All but a prompt `busy` also **suspend** the validator: it gets new transfers only if no other is healthy, or if
most validators are suspended and the rest are full.
After 3.6 s it gets one transfer as a probe, and a receipt on time ends the suspension. Each repetition
doubles the period, up to 15 minutes.

### Choosing a validator

Each heartbeat grants the stream **credit**: a rate in bytes, of which the validator's own bank gets its part first. The client never exceeds it, but more credit attracts no transfer.

A validator still says `busy` once its lane's queue is full, and release 0.4.0 grants no credit. The client then pauses it for Δ, and the pause doubles, up to 3.2 s, while the
validator delivers nothing. Afterwards the client sends it at most the rate that it had accepted. That limit doubles over five round trips
without a refusal, and then with each further one. For 10 s, the client counts the queue as **filling** above half of the accepted rate.

A receipt's **lag** is its latency beyond the highest that the network explains: that of a transfer that just missed the
previous block and got the first receipt of this one. A validator's highest lag fades by 5 ms a second. A repeated suspension
counts as a lag of 1.8 s.

Each transfer goes to the healthy validator with the lowest cost, and equal ones take turns. A busy client sends several
consecutive transfers in each turn, so that they share a packet.

| The validator | Cost |
|---|---|
| Is the preferred one | 0, or Δ if it is filling |
| Is **proven**: it has delivered a receipt on time, and has not lagged since | 0 |
| Is not proven | 2Δ. One transfer in 512 probes it anyway. |
| Is filling | 3Δ more |
| Lags by over Δ more than the median of the proven ones | That excess more, and it is no longer proven |

### Hostile validators

A third of the other validators may accept a transfer and never order it. These rules limit what that costs.

- **A transfer returns to its preferred validator.** If it went to an unproven validator, or the preferred one was catching up, the
  preferred one gets a copy as soon as it takes transfers again. A short `busy` then costs no timeout.
  One that refused during an outage is asked again after each timeout elsewhere.
- **Repeated failures widen the attempt.** It goes to 1, 4, 16 and then f + 1 validators together, of which at least
  one is honest.
- **Answering first earns nothing.** Any validator can relay the receipt of a transfer that another one ordered. A
  receipt proves its sender only if no other validator that holds the transfer sends it within 300 ms.
- **No single validator attracts the traffic.** Proven validators are favored only once there are four.

### Limits on resends

A stalled or overloaded network delays every validator, and resending would only add load. Each kind of resend
therefore has a budget.

| Resend | At once | Each second | Of the submissions |
|---|---|---|---|
| Without evidence that another validator is faster; widened attempts; in a stall, asking another validator that has refused | 128 | 5 | 0.5% |
| Transfers that move together, and copies to the preferred validator | 25,000 | 2,500 | 5% |

Transfers move without a budget after a closed connection or a false answer, and once they have waited 3.6 s at a
validator that delivers nothing while others do. No copies are sent while the network is overloaded.

### Overload

When every validator is full, transfers wait in the client, oldest first. That is right for a burst or a stall, whose backlog drains
by itself. In a lasting overload the backlog would only grow, until every transfer waited for the whole timeout.

With `sheds_overload`, the client sends the newest transfers first once the oldest has waited for 0.9 s in a growing backlog. If the backlog grows for about four blocks,
a transfer that has waited 200 ms and that no validator holds ends as `unknown` with the cause `busy`. An earlier call may still have sent it.
Shedding stops as soon as a validator has capacity again, or blocks stop. A recent pause of the load adds twice its length to those 200 ms, up to 7.2 s, so recurring bursts that drain are kept.

Hostile validators cannot cause shedding, because what they refuse or delay goes to honest ones. One that withholds receipts for two attempt timeouts gets only single probes.

The gateway and `bench load` shed. The library's default and `morrow submit` wait, because a large file that is read quickly looks like an
overload.

The client's own link can be the bottleneck too. A connection takes transfers only as fast as its socket does, and a transfer that has waited for it for 3Δ, and at least 300 ms,
counts as refused with `busy`. On Linux, each connection holds about 32 KiB besides the data in flight, so a full link delays receipts more with a longer node list.

### What failover costs

A validator that lags by less than Δ more than the median is not avoided, and the preferred validator is left only when it is suspended. Until the client first
notices a censor, that validator's transfers lose one or two blocks. A client that has used only that validator has
nothing to compare it with, and loses up to four, or six if the censor relays receipts.

## Connections

A connection counts as alive only while it delivers what it is for. Pings and heartbeats are not enough.

| Use | Replaced when |
|---|---|
| Submit stream | It carries no message for 10 s, or a validator that says it is ready holds submissions without any result for eight attempt timeouts (14.4 s, and at least 10 s) |
| Lookups | A call fails or takes 10 s. The call is repeated once on the new connection, and other validators are asked after 3Δ. A validator that took longer is asked last for 30 s. |
| Block stream | It stalls, as described below |
| Status | Always: each call has its own connection |

To open a block stream or get a status, the first validator is asked alone for 2 s, and then a growing number of
others together. Each host name is resolved on a thread of its own, so a name that hangs delays no other validator
and does not keep the process from exiting. A TLS private key that other users can access is refused; its group may
read it.

## Following the log

Each block's certificate, Merkle root, previous digest and first sequence number are checked before you see
any of its transfers. The first block of a stream that starts above height 1 rests on its certificate.
The follower switches validator after a failed check or a broken stream. The **stall timeout** is two block intervals plus 20Δ.

| Situation | The follower |
|---|---|
| The stream has fallen a stall timeout behind | Keeps it, and tries others in random order: up to 8 at a time for an eighth of that timeout, and after a whole pass, 3 at a time for all of it |
| Several streams deliver the block | Keeps the oldest that is at least half as fast as the fastest, and compares again after a pause that doubles |
| Blocks arrive at under twice the live rate | Asks another validator about every 8 s for a much later block, and switches if one exists |
| f + 1 validators have pruned the block, and the others send nothing | Fails after `unavailable_timeout` |

## Group keys and generations

Retired shares can certify anything for a reader that does not know of their retirement. So a client returns no receipt or block until more than a third of its listed nodes
have disclosed their latest handover within the last minute, or the others have failed or had 5 s. Every node gets at least 3Δ, from 0.3 to 1 s.
If two handovers conflict above the keys of the genesis file and the store, the client stops until it gets a current genesis file.

A retired key certifies no later height or time. A submission or a lookup also refuses its receipt for an id that is newer than its last block allows.
Its headers need a [hash chain or f + 1 members](bugs/retired-shares-forge-old-receipts.md).

Until a client accepts a generation, withdrawn blocks still verify. So a block or receipt whose time is over 30Δ (1 to 30 s) from the local clock waits for a check, which then lasts as long.
A newer one waits for it unless a node has reported within that time that it is ready.
The client asks its nodes until one shows a new block, more than a third are ready, or all have had 5 s. It withholds the block unless more than a third, and at least two, report its generation,
or a ready one has a block of the last 30 s. To read a halted network from its last node, list that node alone. A client that reaches enough nodes of the old generation, and none of the new, still believes the old one.

If the generation has withdrawn the client's epoch, the admins of an earlier one count, provided that more than a third of the nodes report the generation.

## The Python client

The client [chooses validators](#choosing-a-validator) and limits its resends as the Rust client does, for all
threads together. It tries another validator at once when one fails, refuses or lies, and after the block interval plus 8 Δ
when one is silent. If that one stalls too, the next attempts go to 4, 16 and then f + 1 validators together. Each call
times out after 7.2 s, so after a longer stall every waiting transfer is sent once more.

A connection that has given no response for four attempt timeouts (7.2 s with one-second blocks, and at least 5 s) is
replaced, even if it answers pings. Each block stream has a connection of its own.
