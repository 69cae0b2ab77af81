# What 150 machines showed about the budgets

[Performance](../docs/reference/performance.md) has the tables. This file has what went wrong in those runs, and what is still unexplained.

## Clients did not notice an overload

With 300,000 transfers/s offered, the validators kept their pace: batches were durable within 1.3 s at p99. But the clients gave up nothing, and their backlog collapsed them.
Their rule waited until every validator had been full for 3.6 s. It worked with four real validators and in the simulator. With 150, refusals took up to 2 s, and my explanation is that some
validator's pacer was always ready for another try.

| Rule | Verdict |
|---|---|
| Give up a transfer after several refusals | Hostile validators could end any transfer that reaches them, and the backlog of a partition would be lost. Not built. |
| Give up while the backlog grows | It stops growing as soon as the client sheds, so the rule oscillates. Not built. |
| **Three periods in which receipts arrive for under 90% of the submissions, and over 10% are refused** | Chosen. It stays true during shedding. It is false in a stall, which has no receipts, and in a drain, which has too many. |

| One run of 30 s each | Receipts/s | p99, ms | Ended as `unknown` |
|---|---|---|---|
| Before; two of nine generators did not finish, and are not counted | 120,000 | 29,386 | 0 |
| After | 222,000 | 3,201 | 2.9 million |

A 12 s partition still lost no transfer. Both rules now also need a recent submission, because the earlier one had shed the rest of a single burst. The earlier rule stays for an excess of under 10%, so there are now two, and the new one has not been attacked. Clients still
resend 7 million times, because a refusal takes too long to pace them.

## Leads from commit 1d01328

`client-overload.md` and `slow-validators.md` follow up on the overload, the drift and the partition.

- **200,000/s on the default budget** had a p99 of 1.3 s for 20 s, passed 2 s after 37 s, and reached 10 s. With 110 MB/s it stayed under 2 s, with an eighteenth of the refusals.
  At over 80% of the budget nearly every lane must be used evenly. I do not know what made it drift.
- **Copies of control messages turn on under load.** At 160,000/s the tunnel causes about 140 retransmissions a second per host, and each validator then sends 7,000 copies a second.
  They add packets when packets are scarcest. They now stop under heavy load; see `packet-loss.md`.
- **A validator that falls behind near the full budget stays behind,** as one did under overload. It receives live batches and downloads blocks at once; see `catch-up.md`.
- **A healed partition** delivers 188,000 receipts in its second second, but the last ones take 5.5 to 6.9 s, after 290,000 refusals. The simulator says 3.0 to 3.8 s.
- **`censor-stall`** has a p99 of 1,867 over 300 s, against 1,534 simulated at a light load. Its transfers wait 1.3 s for a proposal at p99; see `leader-run-tail.md`.

## Two faults that other checks found

- A seed stepped the clocks between the validators' start and the first block. That block had no previous time to compare with, took the step whole, and expired every id.
  It now compares with its own witnessed time. `step-before-first-block.toml` replays it.
- The load generator signs a scheduled retry again. Once it followed block time, a retry could get another id than its original. The fault harness reported those transfers as forged.

A sweep of about 72,000 seeds at commit 651ef51 had one more failure, and two seeds that exceeded 5 GB of memory. `simulated-floods.md` explains all three.

## The whole matrix at 1157afc

The changes of `slow-validators.md` and `client-overload.md`, with compressed reports, were measured together. 200,000/s on the default budget went from a p99 of 3,958 to 1,271,
the healed partition from 5.5 s to 3.6, 200 ms blocks from 664 to 583, and catch-up from 9.9 to 12.4 times the live rate.

**Overload became worse.** The one rule that replaced the two above acknowledged 223,000/s, but at a p99 of 16.2 s instead of 3.2. It shed 818,000 transfers, and left 405,000 without an outcome.
The simulator predicted 3.5 s. The cause is not known.

To save machine time, each behavior that only adds messages ran beside a leader attack. That found the worst attacks so far, which no simulation of a single behavior had shown.

### Small packets

`censor-deadline` with `repeat-shards` had a p99 of 3,007 over 45 s, and 6,408 over 300 s. A validator received only 14 MB/s, but made 20,000 bulk writes a second, because it forwards each small shard to 149 peers.
The lanes' budgets charge too little for that. Simulated alone for 25 s at a light load, `repeat-shards` had a p99 of 1,110.

| Option | Result |
|---|---|
| Charge a lane more for each coded batch | Not built. An honest coded lane would pay the same. |
| **Limit the bulk channel to one partly filled write per 300 µs, with a burst of 200 ms** | Chosen. A prototype gave 3,320 writes a second, a p50 of 819 instead of 1,564, and a p99 of 1,723, over 25 s. At 200,000/s its p99 was 1,287 over 20 s, against 1,271 over 60 s. |

The simulator does not model this pacing. One 300 s run was lost because two honest hosts joined the plan too late, which made 51 validators faulty. It was repeated.

### Still failing

- `flood-snapshots` fills one link with 123 MB/s, because each of 49 peers stays within its own budget. Not tried: reading less from a peer that sends unrequested data.
