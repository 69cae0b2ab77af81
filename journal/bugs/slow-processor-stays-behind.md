# The slowest processor is still behind 12 s after an overload

A known issue from the simulator, and still open.

## Cause

In `slow-processors.toml`, one machine is up to 20 times slower than nominal. Votes and reports alone take its two cores during the load, so it ends 22 s behind.
The overload also leaves the network in the short interval, whose four blocks a second keep most of its CPU time. It catches up at about ten blocks a second. So it is slow, and not stuck.

## Attempts

The seconds from the end of the load until every validator is caught up:

| Change | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| None | 16 | 8 | 9 | 14 | 15 |
| A download skips the check of a certificate that the validator holds | 15 | 6 | 7 | 11 | 11 |
| A validator that downloads takes its certificates from peers | 14 | 7 | 8 | 13 | 13 |
| Both | 15 | 6 | 5 | 10 | 9 |

Neither reaches 12 s in the test's seed, and the first adds a path around a signature check, so neither was kept.

A later build needed 16, 10, 8, 14 and 16 s. Suspending the short interval after two block intervals without a transfer gave 11, 6, 8, 9 and 9 s, which passes.
It was not kept. It helps only if all load ends, and it breaks `late_block_shortens_the_interval_for_256_times_its_lateness`: the first transfers after a quiet period would meet a stalling attacker at the long interval.
The [fewer downloads and the longer pause](paused-slow-link-stays-behind.md) gave 16, 9, 9, 14 and 15 s.

## Test

`known_issue_slowest_processor_is_still_behind_after_an_overload` is expected to fail.
