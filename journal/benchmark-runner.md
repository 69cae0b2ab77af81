# The benchmark runner

## Problem

Runs on 150 machines were started by hand, one at a time. Three of 28 behaviors were timed, no history was compared with
the log, and idle minutes between runs cost as much as the runs. The machines offer no channel between hosts, and about
300 KiB of output per host can be copied back.

## Decisions

**The wall clock is the only coordinator.** Each host derives the same times and roles from the host list, the plan and the
start time. The cost is that every phase has a fixed length, so a run cannot wait for a late receipt. `bench load` got
`--drain-timeout`, because killing it at the deadline would lose the figures of exactly the interesting runs. It also used to
fail when its wait for ready validators outlasted `--start-at`, which hostile validators that stay connected and never become
ready can cause: the wait has a grace of 3 s for each of up to eight clients. It now starts on time.

**Each run has its own keys.** The first design shared one network between all runs with equal parameters. The seed of a view
depends only on the keys and the view, so every repeat would have had the same leaders. A validator left running by a
failed host could also have fed its old chain to the next run.

**The history check is sharded.** The costs below are calculated for 70 s at 200,000/s, a log of 2.4 GB, on 1 Gbit/s links.

| Option | Cost | Verdict |
|---|---|---|
| Copy the histories back | 2.8 GB | Far above the output limit |
| Each generator reads the whole log afterwards | At least 19 s with every machine idle | Too slow |
| Each generator follows the log during the run | 34 MB/s from each of several validators, in bursts just when receipts leave | It changes what is measured |
| Each of six generators reads a sixth, and sums of hashes are compared | At least 3 s | Chosen |

The sums also show a transfer that is in the log twice, or in no history. They cannot be compared if a transfer has no result,
but such a run has failed anyway, and each generator still compares its own shard entry by entry. The first version
forgot that hostile lanes create transfers of their own; they are told apart by their currency.

**Hosts keep tails, not histograms.** A p99 needs only the slowest 1% of the merged samples. So for each bank and second, a
generator keeps its count and that tail with some slack. Samples that were left out count at their upper bound, so a merged p99 can be too
high and never too low. With 7 validators and 15 s at 1,000/s, a generator's file has 1.9 KB.
