# Making hostile leaders cheap

`agreed-skip-list.md` and `hostile-runs.md` have the designs that replaced parts of this one.

## Problem

A third of the leaders are hostile. Each could waste a timeout, or finalize an empty block, at every turn for ever. On 150 machines that gave a p99
of up to 6.6 s. The earlier answers had grown into 8 interacting modes and about 115 timing numbers, and one of those modes made
200 ms blocks miss their target.

## Decision

No safe timeout is short enough, so a hostile turn must either do its job or cost the attacker something that runs out.

1. **Ticks come from the wall clock.** Before, the next block was due an interval after the last one, so a leader could move everybody's flushes.
2. **The inclusion rule** makes an empty block a failed view. Its 3.4Δ is the least age that an honest leader always meets.
3. **The skip list** makes a failed view cost one of 49 identities.
4. **The short interval** makes a stall start with 250 ms of transfers waiting instead of 1,000.

All four are local. A skip list in the chain would need agreement on whose fault a failed view was, and would feed the election, which must
depend on the seed alone.

There are now 3 modes in one state machine, and 52 constants in `policy/`.

## Measurements

Each rule removed in turn, as the simulated p99 and p99.9 over ten minutes:

| Rules | Setting | `censor-stall` | `censor-empty` | `withhold-finalization` |
|---|---|---|---|---|
| All | | 1,368, 1,768 | 1,461, 2,429 | 1,236, 1,736 |
| No inclusion rule | `inclusion_age = 1000000` | 1,363, 1,779 | 1,539, 2,805 | 1,353, 1,550 |
| No skip list | `first_skip_views = 0` | 2,091, 2,947 | 1,922, 2,901 | 3,978, 6,416 |
| No short interval | `short_interval_factor = 0` | 1,942, 2,411 | 1,893, 3,085 | 1,733, 2,274 |

The skip list matters most: without it `withhold-finalization` has a p99 of 3,978 ms instead of 1,236.
The inclusion rule gains least, 1,539 to 1,461 under `censor-empty`, and in the first two minutes it loses, 1,331 to 1,933, because it turns a
cheap empty block into a timeout. It stays because only it ends the attack: afterwards the p99 is 1,238 against 1,594.

How long a listing lasts, as the simulated p99 over ten minutes:

| Views | `censor-stall` | `withhold-finalization` |
|---|---|---|
| 256 | 1,694 | 1,805 |
| 256, growing | 1,451 | 1,439 |
| **2,048, then 16,384** | 1,368 | 1,236 |
| 16,384 | 1,366 | 1,329 |

256 views pass in about a minute under the short interval, so identities come back as fast as they are used. A fixed 16,384 is no faster, and takes an honest
validator's turns for hours after one slow disk sync.

## Failures

- Local judgement can be wrong after a partition, and could fail an honest leader's view. So both rules are off from age 5, and the five-view bound
  rests on the fifth view's committee alone. That took the committee from 8 ranks to 18.
- `sim search` found that hostile validators could get honest committee members listed. After the fix, `frame-leaders` leaves hostile validators 34% of the blocks,
  as many as when they lead honestly.
- Two of 100,100 seeds raised `honest-proposer-listed`. A listing from a partition had made one validator vote nullify. The view was notarized all the same, the
  checker dropped that listing, and then found no excuse for the missing finalization. The checker was wrong, but the trace shows something real: such a view
  passes the listing on to other validators.

## What is still wrong

- Attackers that stall rarely keep their identities, and hold the simulated p99.9 at 2.0 to 2.3 s.
- A leader that omits only batches younger than 3.4Δ is never caught. That is the best that the search found: 1,505 ms.
- A leader can waste Δ at each turn without being listed, and hostile lanes can keep the short interval on.
- Real machines are worse than the simulator at an attack's start: 2,308 ms under `censor-stall`, against 1,707.
- Ticks need good clocks. With clocks 175 ms apart, a healthy network makes extra blocks, because a late flush looks like censorship.
