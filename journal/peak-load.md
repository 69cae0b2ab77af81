# Why 300,000 transfers a second caused resends

## Problem

On 150 machines with a budget of 150 MB/s, the p99 was 2.6 s, with 1.4 million resends and 535,000 `busy` answers. Release 0.4.0 had had 1.4 s with 115 MB/s.
[The runs](machine-runs.md) suggested that credit was at fault.

## What the timelines showed

- A batch took a median of 0.5 s to become available, so the slowest transfers passed the client's timeout of 1.8 s. Each resend added load.
- A validator received 11.4 MB/s of shards, against 2.7 in the run of 0.4.0.
- The division of signature checks began at half of the budget. 300,000 transfers a second cost 70 MB/s, which is above half of 115 and below half of 150.
- On the slower machines, 28 validators were downloading blocks. The division ended once 12 did not report, in both versions. It was therefore off when CPU time was shortest.
- Compact statements had raised the needed checks from 50 to 58, and the assigned validators only from 65 to 66.

The simulator reproduced the first run, with seed 1 and 10 s of load: a p99 of 2,574 ms, and a dispersal of 517 against 521. **With that budget, 0.4.0 had 4,947 ms.**
So the larger budget explains the first run, and no regression does. The second run had one budget for both versions. Its 12.2 s against 5.3 s was not reproduced.

## What each change gains

Such a run takes 15 minutes. These runs use a tenth of the transfers instead, each with ten times the bytes and, by a local patch, ten times the CPU cost.
Each is seed 1 with 150 validators and 7 s of load, of which the last 3 s are timed. All include the corrected transfer length.

| Budget of 150 MB/s, 195,000 transfers | p50, ms | p99, ms | Resends | `busy` | Cores |
|---|---|---|---|---|---|
| Before | 1,880 | 3,587 | 229,229 | 164,690 | 1.98 |
| A: the division starts at 32 MB/s at the latest, skips absent validators, and assigns 73 | 1,533 | 2,734 | 138,267 | 77,261 | 1.86 |
| A, and no erasure coding | 914 | 1,529 | 15,569 | 9,420 | 1.51 |
| **A, and coding only above three times the mean usage** | 929 | 1,264 | 17,935 | 12,116 | 1.74 |

The first two rows also failed one check of the simulator, which was not examined. The other two failed none.

Coding was the main cause. A lane coded once it used two thirds of the mean rate and could borrow, and a large budget always leaves something to borrow.
Under an even load that saves no link anything, and each coded byte costs every receiver 57% more.

| Budget of 115 MB/s, 16 validators down | p99 before, ms | With A | Cores before | With A |
|---|---|---|---|---|
| CPU time to spare | 1,095 | 1,132 | 1.76 | 1.54 |
| Half as much CPU time again for each transfer | 2,013 | 1,798 | 1.98 | 1.89 |

The division adds a round of reports, so it still ends once a quarter of the validators is absent. With f silent validators, nearly all others must report anyway.
The prototype of A had no such limit, and counted a validator as absent below three quarters of the batches instead of half.

## Wrong guesses

- **Credit ignored the transfers' length,** because that field was never updated. This was a bug, and is fixed. With four overloaded validators it explained up to a fifth of the `busy` answers.
- **The standby's wait of up to 0.75 s** matched the added dispersal on the slower machines. But the division was off there.

## On machines

Both versions then ran alternately on the same 150 machines, with one budget. The p99 was 1,360 and 1,487 ms for 0.4.0, and **7,805 and 1,745 ms** with these changes.
The second run of each version failed, because one validator was still behind at the end. The validators' stages were about equal: a batch was durable within 1.1 to 1.3 s at p99 in all four.

The difference was at the two generators of the busiest bank. In the worst run, one sent up to 6.9 s late and made 74% of all resends. Its twin, with the same load, was 18 ms late.
In the other run, both had 14 to 23% more load than in the runs of 0.4.0, and their clients lagged by 0.3 to 0.4 s. Whether the host or the client's own CPU time caused that is unknown.
The next step is a profile of one client that spreads 100,000 transfers a second over 150 validators.
