# Leads about flow control, and tests that had been eased

Models noted these from reading.

## Leads

| Lead | Result |
|---|---|
| Hostile peers can still fill a link within their limits. | [Real by calculation, and narrowed](bugs/snapshot-flood-fills-link.md). |
| Simulations of the worst attack run out of memory. | [Real, and fixed](bugs/simulator-exhausts-memory.md). |
| Lanes with wide windows can fill one receiver's pool. | Not confirmed. Five of 16 simulated lanes ran `saturate-lanes` for 12 views, and then `fill-pool` or `fork-reports`, beside an honest lane at 0.6 or 2.4 times its guarantee. No pool held more than with saturation alone, 103 to 107 of 160 MiB. Every transfer got its receipt, and the p99 was within 2% of that control's. |
| Valid erasure-coded batches cause as many packets as repeated shards did. | Real, and no promise broke; see below. |
| Long paths cause refusals. | Unchanged: `long-paths.toml` has a mean p99 of 14.7 s and about 7,500 `busy` answers, and sheds nothing. Both come from the first 15 s after the paths change. |
| Connections that are replaced under CPU load keep a network from making blocks. | Refuted; see below. |

## A flood of coded batches

A changed `flood-batches` sent its empty batches as shards. Each row has two simulations of 150 validators at 200 transfers a second, with the hostile votes withheld.

| Attack | Shards received per second | p99, s | Cores of the busiest network thread |
|---|---|---|---|
| None | 0 | 1.04, 1.15 | 0.31, 0.29 |
| `flood-batches` | 0 | 1.15, 1.14 | 0.52, 0.50 |
| `repeat-shards` | 5,300 | 1.14, 1.28 | 0.42, 0.42 |
| Coded empty batches | 30,000 | 1.21, 1.63 | 0.82, 0.85 |

The lanes' rates bound it, but little margin is left on the slowest machines. A higher cost for each shard would lower it. Receivers would then delay the shards of honest owners of 0.5.0, so that needs a new protocol version.

## Replaced connections

49 validators with 6 attackers had once made 7 blocks in 520 s on four overloaded cores, amid 22,000 replaced connections. The same network, with `mixed`, shared two cores with busy loops:

| Build | Replaced connections | Blocks |
|---|---|---|
| Development, 40 loops | 2,548 | 19 in 114 s |
| The same with timeouts of 300 s and without relays | 0 | 16 in 115 s |
| Release, 300 loops that end after 87 s | 1,724 | 10 in those 87 s, and 56 in the next 60 |

So blocks are as slow without any replacement, and their pace returns with the CPU time. Most replaced connections were bulk ones, whose thread has a lower priority. Each row is one run.

## Resends in a guarded view

This was calculated, and not run. At 150 validators, a peer may cause a cost of 224 KB on the control connection in each resend period. A failed rank adds at most two votes and two certificates to each period, which cost 1,672 bytes. The stored votes add up to 16 KB.

| Failed ranks | Part of the limit |
|---|---|
| 49, so every hostile member precedes the first honest one | 44% |
| All 100 | 82% |
| All 100 in the previous view too, whose votes are also resent | 127% |

The last row needs honest members to fail in two whole views, each after an endorsement. With silent proposers, that row is 65%. Above the limit, messages are delayed.

## Eased tests

| Test | Result |
|---|---|
| The simulator's default costs of a packet and a KiB had fallen. | `overloads_floods_and_sweep_seeds_break_no_promise_with_a_slower_network_thread` runs 22 scenarios with the old ones, and passes. No fix was reverted to check that a saved seed still reaches its bug. |
| Local skip lists should give the attacker a gain with both phases of its attack. | Not restored, because it is untrue. Hostile blocks rose from 44 to 59% with seed 1, and fell from 47 to 40% with seed 2. |
| Slow links should raise the p99 by 20 ms at 8 Mbit/s. | It rises by 10 ms, so that clause now applies only at 6 Mbit/s. |
| A wrong seed after a handover had to be caught in any of eight runs. | It must be caught in the scenario's own. |
| Two timeouts had to differ by a factor of two. | The factor is three again. |
| Invented ancestors had to be requested in any of four phases. | They must be in each of the three later ones. |
