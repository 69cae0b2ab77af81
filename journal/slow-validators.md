# Floods, sudden load and slow validators

## Problem

At 809d822 the budgets held a steady load, but four things went wrong around it. Two simulations failed the check `honest-batch-refused`. Flooding
clients gave a p99 of 3.9 to 7.9 s. 160,000 transfers/s missed its target. And on 150 machines, single validators fell behind and downloaded blocks: one under
`saturate-lanes`, whose bank had a p99 of 3.6 s, one under overload, and many after a partition (40 warnings).

Figures are in ms, from single simulations with seed 1 and 150 validators unless stated. The rows are those of `scripts/measure-flow-control`.
Other changes landed between some of the runs, so small differences mean nothing. The steps were measured without the ingress limit of `saturate-lanes`.
[Lanes](simulated-floods.md#simulated-results) has the final table, in which 200,000/s is back at 1,603 for a reason that I did not find.

## What each step gained

| Step | Case | Before | After |
|---|---|---|---|
| Turns by bytes, retention and the memory rule, together with the new client | Flooding clients: p99; largest lag; the check | 3,866; 10,310; fails | 1,242; 2,395; passes |
| The same | 160,000/s: p99 | 1,343 | 1,492 |
| A queue of 3Δ instead of 5Δ | 160,000/s: p99 | 1,492 | 1,094 |
| No fetch while late data still arrives | 200,000/s: largest lag | 3,968 | 3,372 |
| Loans follow the faster of two averages | 200,000/s: p99; largest lag | 1,378; 3,372 | 1,181; 151 |
| The same | Flooding clients and saturated lanes: p99; largest lag | 1,490; 1,711 | 982; 423 |
| A fetch waits 3Δ for late data instead of 10Δ | 17 of 49 validators cut off for 12 s: p99 from finality to sequencing | 1,589 | 554 |

### Turns were counted in transfers

The clients of a lane took turns of one transfer each. A flood of 4 KB transfers therefore got 25 times the bytes of a bank. `lane-budgets.md` had
explained the miss by fairness, and had assumed turns by bytes. A turn is now the size of the largest transfer, as in deficit round robin.

### A receiver dropped honest batches

An owner may exceed its share of memory while half of the pool is free, and a receiver's pool is a quarter larger. But under a flood one block fills half of
the pool. An owner that had just freed a block saw a free pool, while a receiver that was 100 ms behind saw a full one. I found this by reading, and did not
trace the dropped batch. The checker was right and is unchanged.

| Option | Verdict |
|---|---|
| A larger margin | It would have to be a whole block. |
| Receivers count only unordered batches | Ordered ones could then double the worst case of memory. |
| **Receivers free a block when it is durable, and owners count it for one block more** | Chosen. The margin is exactly one block, and no bound rises. |

### One missing batch cost whole blocks

Peers dropped a batch one block after it was durable, which is 250 ms in the short interval. A validator that lacked it by then waited 1.5 s, downloaded every
block since, and meanwhile dropped live batches beyond 32 MiB, so it had to download those blocks too. Its own clients' transfers then went through another batch.

Peers now keep batches for 20Δ in the free part of the pool, and storage answers for a downloaded block at once. I first removed the limit of 32 MiB
altogether. `overload.md` gives its reason, a validator that stays behind for a whole flood, so it now applies from half a lease of missing blocks.

### The queue's limit is the latency

A client learns of a queue only from `busy`, so some lane's queue is always nearly full. The new pacer of `client-overload.md` stays closer to that
limit, which is the likely reason why the first step made 160,000/s worse. With 2.5Δ the p99 was the same as with 3Δ (1,085 and 1,079), but refusals rose from 20,000 to 69,000,
because the queue then holds less than one batch. The cost of 3Δ: 16 real processes with a budget of 2 MB/s acknowledged 7,400/s under overload, against 7,500 to 7,600.

### A sudden load exceeded the budget

Usage was an average over 2 s. When all lanes became busy at once, loans and the spare rate therefore lasted for seconds, on top of the guarantees: up to 145%
of the budget. The slowest validators built a queue then, which they had no capacity to drain later. Lending now follows the higher of that average and one
over 5Δ. I did not simply shorten the average, because a borrower whose batches miss one block would lose its loan. A step to 80,000/s is unchanged (1,449 and 1,442).
A steady 80,000/s without failover went from 818 to 994 over all of these changes, perhaps because the peaks of the faster average reduce what is lent.

## What failed

- **Downloading only at three times the lag** gave an identical run at 200,000/s. The lag was not what started the downloads.
- **`saturate-lanes`**, whose scenario limits the slowest machines to 45 MB/s, is not fixed. At 400 transfers/s the worst bank's p99 is 3,898,
  and its validator lags by up to 16 s. That validator received 12 MB/s of batches and 32 MB/s of fetched ones, where the lanes carry about 30. The first burst
  makes the 49 hostile lanes late, it fetches them, and the answers of 100 honest peers take the bandwidth from the owners' copies, which stay late.
  - I tried waiting for twice the delay that 66 lanes had recently had. It changed nothing, probably because a link is shared per connection, so honest lanes are never late.
  - Waiting for each lane's own delay was not built. Hostile owners would choose that delay, for any honest validator.
  - A data budget of 40 MB/s, which those machines can carry, gives a p99 of 697 at 20,000/s, and 857 with flooding clients. It would not admit 200,000/s, so the default stays.
    On 150 machines with the default, no validator fetched over 1.6 MB/s, and the worst bank had 1,763.
  - A remedy needs a sign of the validator's own congestion that hostile lanes cannot feign, or a way to cancel an owner's queued copy.
- **`busy` on a healthy network** comes from the first second of a bank that starts at 10,000/s, while its window grows by one batch at a time. Applying the
  window's limit only once a transfer has waited, together with the shorter queue, took it from 876 answers to 469. The p99 is the same.
