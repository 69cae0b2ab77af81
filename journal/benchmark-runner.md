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
| Each of six generators reads a sixth, and sums of hashes are compared | At least 3 s | Chosen first, then replaced: see below |

The sums also show a transfer that is in the log twice, or in no history. They cannot be compared if a transfer has no result,
but such a run has failed anyway, and each generator still compares its own shard entry by entry. The first version
forgot that hostile lanes create transfers of their own; they are told apart by their currency.

**Hosts keep tails, not histograms.** A p99 needs only the slowest 1% of the merged samples. So for each bank and second, a
generator keeps its count and that tail with some slack. Samples that were left out count at their upper bound, so a merged p99 can be too
high and never too low. With 7 validators and 15 s at 1,000/s, a generator's file has 1.9 KB.

## Checking where the log is

On 150 machines, many of those checks missed their deadline, so the most interesting runs were unchecked. The design had four costs that
grow with the run: a generator wrote and parsed a JSON line for each transfer, it opened a cold TLS connection for every four blocks, hostile
lanes multiplied the log that it had to download, and the validators had to be stopped at a fixed time whether or not it had finished.

| Option | Cost for 2.4 GB of log | Verdict |
|---|---|---|
| Longer deadlines | Every machine idles for the worst case, at 11 core-hours a minute | No |
| A barrier between runs | A coordinator, and faults could no longer be applied from outside at known times | No |
| Generators hash each receipt by height as it arrives. Validators hash their own log, over loopback. | One range of four blocks for each validator, and no history file | Chosen |

A check now needs only its own host, so it has no deadline: a slow one delays that host's next start, for which there are 4 s of slack. Sums by height
also say which block differs, and still check every block that has no unanswered transfer in a run that failed. Two validators read each block.

Measured on 10 validators with 4 cores, where each reads a quarter or a third of the log, from the end of the drain until the result was written
and the data deleted: 0.3 to 0.6 s for 100 MB, 1.3 to 1.6 s for 690 MB under `saturate-lanes`, and 1.6 to 2.2 s for 620 MB at 160,000/s. It has not been timed on 150 machines.

## Clocks and partitions

Earlier runs had clocks up to 175 ms apart, which nothing in the results showed. Each host now exchanges six UDP packets with the first generator, and takes
the exchange with the shortest round trip. With `--set-clock`, 34 hosts were 1.0 to 1.9 ms apart after runs of 30 to 40 s.

I first measured during the drain, to save half a second, and assumed that the links were idle by then. Hostile lanes do not stop with the load: their queues passed
for 31 ms of offset, and the correction then *made* the clocks of the next run 32 ms apart. The measurement now follows the end of the host's own processes.

A partition is applied from outside, a little after its planned time. The same time service shows when: each validator of one half asks one of the other every 50 ms.
In a rehearsal, a partition planned for seconds 8 to 20 was observed from 8.2 to 20.3.

## An attack starts after the warm-up

Attackers used to start with their processes, 9 s before the measurement. An attack that spends identities does most harm at its start, so that flattered it.
They now follow the protocol until the view in which the warm-up ends. No warm-up at all would have counted cold connections against the attack.
