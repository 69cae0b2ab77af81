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
| End within one block of the network | The link of 1.5 times the load caught up. On [slow paths](bug-per-peer-limit-blocks-catch-up.md) the pause never ended. |
| End once the latest block is being downloaded | Those paths recovered. Links below the live traffic fell behind again within 5 s, and in 70 s all validators were never caught up at once. |
| The same, and a repeated pause lasts 600Δ longer | The extension ends when blocks become small, because the lanes may then be waiting for this validator's reports. But up to 18 blocks are on their way at once. With one-second blocks, one run at 50 Mbit/s had no lasting pause for 27 s, ended it 15 blocks behind, and failed. |
| A lag of 30Δ also starts a pause, which lasts while the lag falls | That run was unchanged, because four timeouts of the next block counted as its refusal, which ends a pause. |
| **The same, and only answers count as refusals** | Chosen. On slow paths the pause ends after 150Δ without a gain. |

The simulator used to end its floods with the clients' load, which hid this bug. They now last for the whole run.

## Results

With 16 validators, saturated lanes and links below the budget, 0.3.0 had a lag of 49 s after 60 s. At 45 Mbit/s, every validator now catches up during the flood in three of four seeds.
In seed 1, the slowest one downloads only 1.2 times the live rate. It reaches the latest block after 76 s, falls behind again, and is still gaining at the deadline. That case had passed by chance on an earlier build, and is now an expected failure.
The scenario file has 50 Mbit/s instead, where three of three seeds pass with lags of up to 17 s, and 0.3.0 ends a longer run 118 s behind.
With the first rule, `saturate-lanes` at 150 validators and seed 1 ran for 30 s with a largest lag of 10.6 s. 0.3.0 had reached 9.8 s in a run of half that length. The run of 300 s that first failed was not repeated, and a full core was not run.

## Cost

A paused validator reports no batches, so it counts as a fault for the lanes. One whose link cannot carry the live data still falls behind between pauses. Hostile peers can ignore a pause, within [their limits](bug-snapshot-flood-fills-link.md).

## Tests

`saturated-link.toml` and `saturated-lanes.toml` in `morrow-sim`. `known_issue_link_below_the_live_traffic_falls_behind_again` is expected to fail.
So is `known_issue_flood_leaves_the_slowest_link_behind`, with links of 4 Mbit/s, which had passed only because its flood ended.
