# Receipts stopped under saturated lanes

It was later reproduced with 150 processes, and [fixed](feigned-restarts-leak-tag-positions.md). The guesses below were wrong: the cause is older than the four commits.

## What happened

Run 8 of `reference.toml` used commit d4185b48 on 150 machines, at 20,000 transfers a second. 49 validators ran `censor-stall+saturate-lanes+flood-votes+flood-statements`.
Receipts stopped 23 s into the load, and had not resumed when the run ended 48 s later. 919,856 of 1,260,000 transfers had no outcome, of which 45,670 were ordered. No history contradicted the log.

The p99 of the stored round was 50 s. Validator 5 differed from the other honest ones, and every quorum needed it:

| Figure | Median | Validator 5 |
|---|---|---|
| Seconds in the overloaded mode | 0 | 52 |
| Peak memory, MiB | 376 | 1,563 |
| Cores | 0.37 | 1.09 |
| Statement snapshots received and sent, MB/s | 0 | 1.2 and 3.2 |
| Statements received, MB/s | 0.36 | 3.1 |
| Batch requests sent, MB/s | 0 | 0.05 |
| Fetched batches received, MB/s | 0.02 | 0.6 |

## Guesses

Validator 5 seems to have kept fetching batches and exchanging snapshots without ever completing its next block. It had spare cores on average.

Commit 38414a45 ran the same attack for 45 s on faster machines, with a p99 of 3.8 s. So this can be a regression, or an older bug that needs a lagging validator.
Four later commits touch that path: 8395a298 and b472f5cc change fetching, f6e8fa54 changes snapshots, and the commit "Keep the batch of an owner that is many views ahead until its view" keeps batches in the inbox.

## An attempt to reproduce it

`needed_validator.toml` ran for 35 s with this attack, three seeds, and bulk delays of 300, 700 and 1,500 ms, on commits d4185b48 and 9d6d1397.
All 18 ran at once, and 16 ran out of memory, four of them at a limit of 8 GB. The two that ended were of d4185b48 at 1,500 ms. They had a p99 of 13.6 and 16.7 s, and no lasting halt.
So the attempt shows nothing about the cause. The next one should run few simulations at a time, on each of the four commits.
