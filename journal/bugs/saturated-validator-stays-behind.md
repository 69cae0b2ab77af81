# A validator on a full link or core stayed behind

Found by a model that tested catch-up and floods in the simulator and on real machines, on 0.3.0.
A validator whose link carried under about 1.7 times the live traffic did not catch up until the load fell.

## Cause

Peers kept sending it live batches, which it could not use yet and later downloaded again as blocks.

## Fix

After 10Δ of downloads it sends `PauseLiveData`, and peers leave it out of their broadcasts of batches and shards. The transport has a broadcast with exceptions for that,
because a hostile peer could otherwise make every validator encode each shard 149 times. A peer can pause only its own data.

The hard part was the end of a pause.

| Rule | Result |
|---|---|
| End within one block of the network | The link of 1.5 times the load caught up. On [slow paths](per-peer-limit-blocks-catch-up.md) the pause never ended. |
| End once the latest block is being downloaded | Those paths recovered. Links below the live traffic fell behind again within 5 s, and in 70 s all validators were never caught up at once. |
| The same, and a repeated pause lasts 600Δ longer | The extension ends when blocks become small, because the lanes may then be waiting for this validator's reports. But up to 18 blocks are on their way at once. With one-second blocks, one run at 50 Mbit/s had no lasting pause for 27 s, ended it 15 blocks behind, and failed. |
| A lag of 30Δ also starts a pause, which lasts while the lag falls | That run was unchanged, because four timeouts of the next block counted as its refusal, which ends a pause. |
| **The same, and only answers count as refusals** | Chosen. On slow paths the pause ends after 150Δ without a gain. |

The simulator used to end its floods with the clients' load, which hid this bug. They now last for the whole run.

## Results

With 16 validators, saturated lanes and links below the budget, 0.3.0 had a lag of 49 s after 60 s. The scenario had been eased from 45 to 50 Mbit/s after a failure, and has 45 again, because the cause was the pause.
Seeds 1 to 4 catch up during the flood, with lags of up to 18 s. In seed 1, the slowest link carries 1.2 times the rate of blocks. It also passes with six other client rates, 7 to 36 s before the deadline.

With the first rule, `saturate-lanes` at 150 validators and seed 1 ran for 30 s with a largest lag of 10.6 s. 0.3.0 had reached 9.8 s in a run of half that length. The run of 300 s that first failed was not repeated.

On real processes, one run each:

| Case | Result |
|---|---|
| Four validators at 10,000 transfers a second. One is killed for 15 s, and then gets 1.1 times the CPU time that it had used. | Ready after 9 s. It later fell up to 15 blocks behind, and caught up again. This run preceded the last two rules. |
| The same with 0.8 times | Ready after 67 s |
| The same with 0.4 times | Gaining after 40 s, and still 81 blocks behind after 92 s |
| Seven validators, 2 MB/s of blocks and paths of 1 MB/s. One is suspended for 4 or 20 s. | Ready after 6 and 28 s, against 8 and 28 s without the last two rules |

The CPU limit was made with SIGSTOP and SIGCONT, on a busy machine.

## Two causes of a relapse

`saturated-lanes.toml` passes only if all validators are caught up at one moment. Release 0.4.0 fails it with seed 2, and with uneven machines and one sync per vote its own seed 1 failed. The traces showed two causes.

- **Hedges filled the link.** A paused validator followed by downloads of about 135 ms each, so its link did not count as full. One slow block then got two further requests, whose duplicates made the next block overdue.
  A link now counts as full from a median of Δ instead of 2Δ, and its first hedge asks one peer.
- **A first pause ended although its slow catch-up had shown that the link could not carry live data.** The validator was behind again 6 s later. A catch-up that gains less than one block in three now extends the pause.

| Rules | Failures in seeds 1 to 10, whose traces suggested the rules | In seeds 11 to 24 |
|---|---|---|
| Neither | 3 | 5 |
| The extension alone | 3 | 5 |
| The hedges alone | 2 | 4 |
| Both | 0 | 3 |

The extension was the first guess, and alone it only moved the failure from seed 1 to seed 7. The gain on new seeds is too small to be certain, and the bug is narrowed, not fixed.
Peers still queue seconds of live data for a link that cannot carry it, which only a receiver's credit would prevent.

## Cost

A paused validator reports no batches, so it counts as a fault for the lanes. Hostile peers can ignore a pause, within [their limits](snapshot-flood-fills-link.md).

## What remains

**A link below the rate of blocks cannot catch up.** In `saturate-lanes` with 7 validators at 4 Mbit/s, blocks carry 77 transfers of about 4.25 KB a second, or 0.33 MB/s.
The slowest link is always busy, has almost no duplicates, and delivers 0.28 MB/s. Only slowing the quorum could help, and f hostile validators could then do that too.
That test had passed only because its flood ended, so its change to 8 Mbit/s was needed, but went too far: 6 passes, and is now tested too. At 4 Mbit/s its comparison of medians no longer holds, because the short interval makes receipts faster.

**A link slightly above that rate falls behind after one delay.** The validator fetches batches that are still queued at their owners. Each then arrives twice, which keeps the owners' copies late.
If quorums need that validator, everyone waits. `saturate-withhold` with 16 validators, 2,000 transfers a second and 40 Mbit/s has a p99 of 18 to 20 s in seeds 0 to 2, although no lane is starved and every transfer gets its receipt.
Those links have about a 25th of the default budget. With a budget of half the slowest link, as the sizing rule asks, the p99 is 0.8 to 1.2 s.

| Attempt | p99 in seeds 0 to 2, from 18 to 19 s | Verdict |
|---|---|---|
| Pause one owner after three late copies on a full link | 15 to 17 s | Too little |
| The same without a sign of a full link | 12 to 16 s | Too little |
| Wait for a delivering owner whenever answers are slow | 2.4, 18 and 15 s | Unreliable, and hostile owners could choose that wait. |

## The scaled flood

Generated scenarios scale the flood's window by (f / 49)². Without that, `saturate-lanes`, `saturate-pulsed` and `saturate-withhold` broke no promise with 4, 7, 10 and 16 validators, in one run each of seed 0 and at most about 15 s.
The scale stays for its cost: those runs took 3 to 37 s of CPU time in a debug build, and a sweep would store their blocks on every thread at once. `flood_with_the_unscaled_window_breaks_no_promise_at_the_default_budget` keeps one of them.

## Tests

`saturated-link.toml`, `saturated-lanes.toml`, `link_below_the_rate_of_blocks_catches_up_after_the_flood` and `floods_that_use_their_whole_budget_leave_honest_lanes_their_share` in `morrow-sim`.
The last one runs the four floods that generated scenarios scale down, and checks that they exceed their guaranteed rate.
`validator_whose_downloads_time_out_pauses_live_data_until_it_has_caught_up` and `pause_lasts_while_a_short_lag_falls_and_ends_if_it_stays` in `morrow-core`.

A later fix stopped [downloads that duplicate live data](downloads-duplicate-live-data.md).
`known_issue_flood_leaves_the_slowest_link_behind` is expected to fail. Its slowest link has 2.22 Mbit/s and stores 2.16 Mbit/s of blocks, while the network orders 2.57.
So no rule for downloads can pass it. Only a limit on all lanes could, and any hostile validator could then claim such a link.
