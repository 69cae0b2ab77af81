# Budgets instead of feedback

## Problem

At 5e03e78, 49 lanes full of valid transfers gave a p99 of 4.6 to 5.4 s on 150 machines, and 200,000 transfers/s collapsed. Two feedback
controllers and eleven other limits governed bulk data. Both controllers reacted after the bytes had crossed the links, so slow validators held
seconds of queued data and then fetched it again. Their inputs were also unverified: a shard that claimed 1 MiB for an empty batch widened a
window, and delayed every other lane's report by up to 3 s.

A prototype gave each lane a token bucket, and took saturation to 0.84 s. It needed configured weights, because an equal share is under 2,000
transfers/s and the busiest bank sends 10,000. The design question was how a lane borrows without configuration.

## Who decides a loan

| Option | Verdict |
|---|---|
| Owners announce their demand | A claim is free, so hostile lanes would take the loans without sending anything. |
| Each validator lends what it sees idle, as a hierarchical token bucket | Immediate. But hostile lanes can flood every receiver except one owner, whose borrowed batches then wait at a fiftieth of the rate for as long as the flood lasts. Rejected by argument. |
| Receivers advertise credit | A pulse still catches what is in flight, and can be repeated. Rejected by argument. |
| Rates follow the finalized chain | Agreed and verified. But a step waits a whole block at the guaranteed rate, and so does the start of every benchmark. |
| **The chain sets the loans, and what nobody has borrowed is a spare bucket** | Chosen. Established traffic is protected by its loan. Only a step relies on the spare rate, and if that fails it waits no longer than it would have for a block. |

A receiver lets data over the rate *wait*, where the prototype refused it. Owner and receiver then need not agree exactly, so usage can be a moving
average on local time, and a restarted validator needs no history.

Only 45% of the unused guarantees is lent, which just carries one bank with half of 80,000/s. Lending 25% instead of 40% lowered the traffic under saturation on 150
machines from 41.8 to 38.5 MB/s and the CPU time from 0.67 to 0.64 core, which does not pay for that case.

## What stayed, and why

- **The window.** A rate says nothing about links or machines that are slower than the budget. The window ties the owner to what is really
  delivered, and now grows with verified bytes only. It also bounds the data that hostile lanes can give to the fewest holders and release in one block.
- **Probes**, without their controller. `congestion.md` shows why no timeout can replace them.
- **The memory pool and the batch count**, which bound a stall.

Deleted: both controllers, the report budget, the upload queue with its weights, f + 1 coding, the adaptive submission queue, and the switches
`is_congested`, `is_probe_overdue`, `is_idle` and the congested client. The rate cap is a second term of the lane's bucket. Proposals, certificates and batches share one fetcher.
Block downloads share its ranking of peers, and keep their own steps, because an attempt has several chunks and checks.

The peer's budget lives in the epoch manager, so it also covers joiners, followers and packages. The core does not know a stored chunk's size, so it charges a full
chunk and the driver reports the refund. Charging afterwards would have let 49 requesters start a burst each before the first charge.

## Gains

p99 in ms on 150 four-core machines, single runs of 12 to 15 s. One of nine generators was missing from the runs at 160,000/s, at 200,000/s and under overload,
so their load was about 5% lower.

| Condition | 5e03e78 | Budgets, with `statement-slots.md` |
|---|---|---|
| `saturate-lanes`, after its first seconds | 4,620 to 5,394 | 1,054 |
| 160,000/s | 2,022 to 2,262 | 1,100 |
| 200,000/s | 10,663, with 31% unfinished | 1,391 |

By itself:

| Change | Without | With | Where |
|---|---|---|---|
| Borrowing, 20,000/s without failover | 14,412, with 28% unanswered | 1,331 (no transfer failed over) | Simulated, 12 s |
| Dividing signature checks and forwarding, 200,000/s | 2,068 and 1.31 cores | 1,948 and 1.10 cores; this run also had wider slots | Machines |
| Prompt reports while a window grows, and judging load by deliveries instead of blocks; a step to 80,000/s without failover | 2,249 | 1,638 | Simulated; measured together |

That gain is from the signature checks alone: a bug then forwarded every standby shard anyway. Dividing the forwarding has not been measured by itself, and gains nothing at the peak. Nothing is lent there, so every lane sends whole batches: the runs at 160,000/s and 200,000/s received no fragments.

## Wrong guesses

- Batches were first sized for the sum of a lane's rate and the spare rate. Such a batch fits neither bucket, and the lane got half of its budget.
- A lane whose backlog shrank went back to small batches, and used up its 48 slots within one interval.
- Heavy load was first read from ordered blocks. A flood then delayed two one-second blocks before the short interval began, which put a p99 of 1,694 into a 12 s run.
- I first lent 40% and let a lane ask for twice its usage, having calculated for one borrower. With one bank at 40,000/s and no failover, the
  simulated p99 was 0.8 s at first and 3.8 s after nine seconds: the next 30 banks held loans that they did not use, and left it 9.3 of the 13.9 MB/s that
  it needs, by calculation. The test of a sudden step had ended before their averages rose. Lanes now ask for 1.4 times their usage.
- Under overload the validators kept their pace, with batches durable within 1.2 s at p99. The collapse that remained was the clients': 3.0 million resends for 300,000/s.

## Flooding clients

Hostile clients that send 20,000 transfers of the largest size a second to the honest validators use nearly every honest lane's guarantee, so nothing is lent.
The busiest bank's simulated p99 is then 3.8 s, or 9.4 s if the hostile lanes saturate too.

No rule that treats banks equally avoids this. Among 50 clients with unlimited demand, that bank's fair share of 100 other lanes is about 3,700 transfers/s. Its own
lane adds 1,500, and it sends 8,000. Only a weight says that its traffic matters more. With weights of 20 and 4 for the two busiest banks, the p99 is 1.0 s under both floods.
Counting turns in transfers instead of bytes would only make the flood use small ones.

Those two figures had another cause, which `slow-validators.md` describes: turns were in fact counted in transfers. The argument still holds for
49 clients that each imitate the busiest bank.

## Limits in the core

Past a limit, input is dropped or refused. Peers resend on a timer, and clients get a retryable `busy`.
[Limits](../docs/reference/limits.md) lists the limits on connections and clients.

| What | Limit |
|---|---|
| Votes | One per signer and kind, within 8 views of the current one or from 4 below to 64 above the durable height |
| Certificates awaiting a check | 96 per peer, one check at a time. A forged one silences that peer's certificates for 30 s. |
| Proposals for later views | One per peer |
| Batch | 1 MiB of transfers |
| A lane's batches, and the statements about them | See [lanes](../docs/internals/lanes.md#budgets) |
| Submitted transfers that are in no batch | What the lane can send in 3Δ, and at most 32 MiB |
| Forwarded shards whose batch has no slot yet | 256 MiB / n per peer, for 5Δ |
| One peer's messages, and the answers to it | See [lanes](../docs/internals/lanes.md#the-budget-of-a-peer) |
| Open batch requests | 32 per peer |
| Blocks that are sequenced and not durable | 32 |
| Parallel block downloads | 2 to 16, aiming at 192 MiB. Another 48 finished blocks, or 64 MiB, may wait for an earlier one. |
| Duplicate window | 13 to 30 bytes per transfer of the last `transfer_lifetime_ms` |

## The exact budgets

### Costs

All budgets count one *cost*: the bytes that each validator receives, plus a term for its CPU time.

| Item | Cost in bytes |
|---|---|
| A transfer | Its length plus 64 |
| A batch | 2 KiB, plus 84 for each of up to 150 validators: 15 KB |
| Erasure coding | 0.56 times the batch's length, plus 448 for each shard. Shards count for a batch of at least 74 KB. |

The *data budget* is the cost per second of all lanes together. It is a parameter of the network, which [`reconfigure`](../docs/operate/reconfiguration.md) can change.
The default of 64 MB/s is half of a 1 Gbit/s link, and carries up to about 220,000 transfers a second. [Operations](../docs/operate/operations.md) says how to size it.

### Rates

1. Each lane has a **guaranteed rate**: its weight's share of the data budget. With equal weights that is 427 KB/s, or about 1,500 transfers a second.
2. After each block, 45% of what the lanes have left unused is **lent**. The rest is a reserve, because any lane may take its guarantee back at once.
   A lane asks for 1.4 times its usage, so that its traffic can grow until the next block. The loans are max-min fair by weight.
3. What is lent to no lane is the **spare rate**. Any lane may use it immediately, so a sudden step of traffic does not wait for a block.

Usage is the cost of ordered batches, so every validator computes nearly the same rates. It is the higher of two
averages, over 2 s and over 5Δ. A loan therefore survives a short pause of its borrower, but ends quickly when the lenders become busy.
On an otherwise idle network, one lane carries about 70,000 transfers a second with no configuration.

### The submission queue

The owner paces itself with a token bucket that holds 3Δ of its rate. Its queue holds what the lane really sends in that time, and clients get both figures as their credit.
Further transfers get `busy`.

A repeat of a transfer that is in an own batch, with identical bytes, shares that transfer's answer. A repeat of an ordered one is answered from storage. Neither is checked or sent again.

The validator's own bank is served first and refused last. Other clients take turns of equal size in bytes, and the one with the longest queue is
refused first, so a flood displaces only itself.

### What a receiver enforces

A receiver allows a little more than the owner uses, because it may be a message or a block behind. Data over the rate or the window waits.
Data over the other two limits is dropped, and is fetched if it becomes available.

| Limit for one lane | Owner | Receiver | What it bounds |
|---|---|---|---|
| Rate | As above | 6% more, with a bucket of 5Δ | Links, CPU time and statements |
| Window | A *headroom* of up to 40 MiB / n (at most 1 MiB), plus 7.5Δ of the lane's verified traffic | The full headroom, and half of it more. All lanes share another 2 MiB. | The cost of batches that are not yet proposable |
| Unordered batches | 41, or 48 in small networks | Twice that | The statements in force |
| Memory | A share of 128 MiB that follows the rate, or more while half is free | The same of 160 MiB | Memory while consensus stalls |

The **window** slows an owner to the real links and machines if those are slower than the budget. It also bounds what a hostile owner can
withhold and then release at once. A receiver narrows a window only over a whole lease, and an owner keeps each batch small enough for that
window, so a batch from before an outage is still admitted after it.

The pools grow with a data budget above the default, up to eightfold. The owner counts its **memory** one block longer than a receiver does, because it may learn first that a block is durable. A validator that lacks
more than half a lease of blocks keeps only 32 MiB of live batches, because it could not use them soon.

A batch that was stored and never ordered stays on disk until its segment is pruned. It also stays in its lane's window for a whole lease,
so a lane can waste at most one window of disk per lease.

### The budget of a peer

Every message is charged to its sender, which may cause 32 MiB of cost a second, or half of the data budget if that is more.

| Item | Cost |
|---|---|
| A message | 2 KiB, plus 1 KiB for each statement |
| A request | 16 KiB |
| An answer on the control connection | 256 times its size, and at least 16 KiB |
| A bulk answer, such as a batch or a stored block | Its size |

Requests may use only a third of the bucket, so a peer that is catching up never loses a vote for it. Bulk answers to all peers share one fair
queue, at the rate of the data budget. An answer waits until its recipient's budget allows it, so a fast download is paced and loses no request.
A request for a block that has waited 5Δ in the shared queue is dropped, unless it is that peer's last one, because the peer has asked others by then.

On the bulk connection, a validator reads from a peer only what an honest one can send unasked: its own lane and its part of the shards, which is 1.8 MB/s.
Requested batches, blocks and pages of the sender index do not count. Such an answer without a request counts eight times, and so does an unrequested snapshot.
