# The load generator

## The problem

`bench load` must offer 200,000 signed transfers a second without becoming the bottleneck, and must show
when it is one. A transfer costs about 45 µs of CPU. In a profile at 100,000/s, about 70% was curve arithmetic
for signing and key derivation, and 17% was the client, its streams and the recorder.

| Option | Verdict |
|---|---|
| Sign at the send time | Signing time and its jitter enter the latency |
| Sign the whole run first, always | 12 million transfers for one minute, and the ids fix the start time before signing has begun |
| A few accounts, with their keys kept | Repeated keys would flatter the validators' batch verification |
| **Sign 2 s ahead on a pool; keep the keys of the 262,144 most frequent accounts** | 1.0 core and 140 MiB at 20,000/s. `--presign` extends it to the whole run. |

The pool has one thread for each 10,000/s, not one for each core, so that it stays light beside 150 validators.
Transfers are derived from the seed and their index, so shards need no communication and a retry is signed
again into the same bytes.

## What failed

- **The send lag alone proved nothing.** It ends at the hand-off to the client library, whose task was the
  real bottleneck. See [client-receipts.md](client-receipts.md).
- **200,000/s without presigning on a shared machine.** With other work loading all 32 cores, the process got 2 to 6
  cores and the send lag reached 1 to 19 s. The report showed it, and the latency included it. Presigned, the same
  machine gave a send lag p99 of 46 and 50 ms in two 5 s runs, with every transfer acknowledged. I also suspected that
  giving consecutive transfers to different clients cost a wake-up each, and sent 256 to one client in turn.
  The noise was too large to tell whether that helped.
- **The busiest bank was not always the busiest.** With four validators and a share of 30%, the Zipf law gave the
  second bank 38%. A test on real processes failed for some seeds. The least share now grows as the network shrinks.
- **Histogram files** were 300 KB compressed for a shard, with three digits for each of 150 banks and each
  second. Those now have two digits, and the overall latency keeps three.

## Banks that share no knowledge

At first one submitter spoke for all banks, so a faulty validator was detected once for all of them. That hid the faults in
[client-failover.md](client-failover.md).

| Option | Verdict |
|---|---|
| A whole client for each bank | By arithmetic: 22,500 connections, 112,500 heartbeats a second, and 150 checks of each certificate. A validator gives large flow-control windows to only 16 connections of one identity, so the busiest bank could get a small one. |
| The same, with streams opened on demand | A failover would start on a cold connection, unlike a real client's |
| **A submitter for each bank, over shared streams** | They share heartbeats, disconnections and valid certificates, which each would see for itself. Suspensions, windows, budgets and the order of failover are separate. |

Separate banks pay for it when their own validator censors. With seven validators at 5,000/s and the busiest one a censor, alternating
runs gave a p99 of 3,797, 2,339 and 2,419 ms with shared knowledge and the old routing, and 2,875, 2,968 and 3,213 ms now. With that
validator killed or stopped, the ranges overlap. A comparison at 200,000/s proved nothing: other work overloaded the machine, send lag
reached 16 s, and resends were 121,358 and 109,491 before, and 54,755 and 275,472 after.

A process that needs several clients for CPU keeps a bank on one of them up to 5,000 transfers a second. A busier bank is split,
and each part has its own knowledge and resend budget.

With `--banks`, each site's process draws the whole schedule and drops the other banks' transfers before signing. The sites
need no communication, and their union is exactly the load of a single process.

## What it does not model

Banks of one process share each stream's flow control, and a validator's quotas for one client identity.
