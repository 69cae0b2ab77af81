# Leads about flow control, and tests that had been eased

Models noted these from reading.

## Leads

| Lead | Result |
|---|---|
| Hostile peers can still fill a link within their limits. | [Real by calculation, and narrowed](bugs/snapshot-flood-fills-link.md). |
| Simulations of the worst attack run out of memory. | [Real, and fixed](bugs/simulator-exhausts-memory.md). |
| Lanes with wide windows can fill one receiver's pool. | Not run. By reading, they get only the half that lanes borrow, which `fill-pool` already takes. |
| Valid erasure-coded batches cause as many packets as repeated shards did. | Not tried. |
| Long paths cause refusals. | Unchanged: `long-paths.toml` has a mean p99 of 14.7 s and about 7,500 `busy` answers, and sheds nothing. Both come from the first 15 s after the paths change. |

## Eased tests

| Test | Result |
|---|---|
| The simulator's default costs of a packet and a KiB had fallen. | `overloads_floods_and_sweep_seeds_break_no_promise_with_a_slower_network_thread` runs 22 scenarios with the old ones, and passes. No fix was reverted to check that a saved seed still reaches its bug. |
| Local skip lists should give the attacker a gain with both phases of its attack. | Not restored, because it is untrue. Hostile blocks rose from 44 to 59% with seed 1, and fell from 47 to 40% with seed 2. |
| Slow links should raise the p99 by 20 ms at 8 Mbit/s. | It rises by 10 ms, so that clause now applies only at 6 Mbit/s. |
| A wrong seed after a handover had to be caught in any of eight runs. | It must be caught in the scenario's own. |
| Two timeouts had to differ by a factor of two. | The factor is three again. |
| Invented ancestors had to be requested in any of four phases. | They must be in each of the three later ones. |
