# Slow validators held transfers without an outcome

Found by a model that tested networks of 31 to 150 validators, on 0.3.0.
With 31 validators on two cores at 1.5 times the data budget, half of the transfers had no outcome 12 s after the load.

## Cause

The base windows of the lanes never shrank, and together held over 20 s of work for such machines. Uneven blocks also [switched shedding off](overload-test-fails-under-load.md).

## First fix

Each owner now has a [congestion window](../../docs/internals/lanes.md). The table is from `slow-validators.toml`, whose links carry a 64th of the budget, with 11,755 transfers and seed 1.

| Cumulative change | Without an outcome | Slowest receipt | What it showed |
|---|---|---|---|
| 0.3.0 | 6,421 | Over 90 s | |
| Narrow when an own batch is late | 0 | 38 s | Clients moved on, and filled each untouched window. |
| A smaller initial window, and refusal of old submissions | 0 | 36 s | Batches were on time at their fastest receivers, while over f validators lagged. |
| Narrow when the next block is late | 0 | 56 s | Lagging validators waited only briefly for each block, and kept sending. |
| Count the blocks behind it, fetch less on a full link, and let clients leave silent validators | 0 | 16 to 26 s | The first version to pass `lane-starved`. |
| **[Require a sign of a queue](slow-disk-collapses-lane-windows.md)** | 0 | 24 s | Chosen. The p99 is 14 s. |

Slower growth, a threshold of half the time and windows of 64 KB gave 14 to 23 s, so none was kept. A fixed smaller window refused a burst of 6 MB on a healthy network, so a quick batch may raise it.

## Where the rest waited

After that fix, `slow-processors.toml` still left 67,024 of 254,749 transfers without an outcome, and the finder's script 75,599 of 546,000. Instead of tuning further, a model printed every lane's and client's state twice a second.

| Where | Why nobody refused them | Fix |
|---|---|---|
| In finalized blocks, up to 75 views above the durable one | The slow validators were behind in sequencing, but answered probes at once. The fast owners saw no sign of a queue, and kept admitting. | A validator that a block waits for says so with `SequencingLate`. Owners then apply a [pending limit](../../docs/internals/lanes.md). |
| In flight, from one late refusal to the next | No validator seemed full, so the client counted no peak. | An overdue, refused transfer counts as blocked. One period without a blocked transfer no longer ends an overload. |
| Behind the oldest waiting transfer | Only that one was considered for shedding, and a validator held it. | Each tick sheds past it. |
| In the client, at the end of the load | One late block reset the count, and a shrinking backlog is never shed. | A late block resets nothing while the client sheds. |

Two options for the first row were rejected without being built. A limit after any late block would [let a slow disk cause refusals](slow-disk-collapses-lane-windows.md) again. Waiting for the lag to grow would add seconds of queue.
Shrinking the window to its minimum as well gave 131,852 receipts against 135,973, and was not kept. Target latencies of 1.75 and 2.5 s both gave every transfer an outcome; the longer one lets a lane grow faster.

Seeds 1 to 4 of that scenario now leave no transfer without an outcome. Seed 1 has 136,629 receipts instead of 112,911, at a p99 of 8.9 s instead of 30 s.

## Real processes

The finder's script ran at a raised priority, on cores that other work shared. In the three runs whose generator kept its schedule, no transfer lacked an outcome.
In four others, the generator was up to 6 to 23 s late, and 12,495 to 350,317 transfers had none at the time limit.

Seven validators and their clients also shared one `tbf` queue of 160 Mbit/s, at about twice its capacity. Every transfer had an outcome before and after the second fix, so this does not reproduce the bug.
The slowest receipt took 7.7 s before and 9.7 s after. With `censor-deadline` and `repeat-shards` it took 16.9 and 7.5 s. Each figure is from one run.

## What remains

- The script also requires a p99 under 10 s. Those three runs had 8.2, 10.1 and 11.4 s, so two still fail. It has not run on an idle machine.
- With seeds 1 and 4, the slowest machine has not caught up 12 s after the load. It holds no transfer by then.
- On slow links, the slowest receipts take 16 to 21 s, and miss the target of 10 s. The initial windows alone hold over 4 s of work for such links, and one batch took 8 s to become proposable.
  Initial windows of 30 KB still gave 15 to 24 s, although the p99 fell to 9 s. Other transfers wait at validators that fall behind after they have admitted them.

## Cost

From five validators on, or below a budget of 1.4 MB/s for each, a burst needs one more round trip to open its window. At 150 validators and the default budget the initial window is unchanged.
The simulated reference load got no `busy`, and its p99 was 1,346 ms before and after the first fix.

A hostile validator can send `SequencingLate` falsely. That causes refusals only while a quorum needs an honest validator whose syncs take over 1.5 s.

## Tests

`slow-validators.toml` and `overload_of_slow_processors_gives_every_transfer_an_outcome` in `morrow-sim`. `overload_is_shed_although_the_excess_is_always_in_flight` and
`overload_that_ends_in_a_short_stall_leaves_no_backlog` in `morrow-client`; Python has the second too.
`known_issue_overload_of_slow_links_delays_some_receipts` and `known_issue_slowest_processor_is_still_behind_after_an_overload` are expected to fail.

**Later.** A flow controller replaced the window. The first of those tests is now `known_issue_overload_of_slow_links_keeps_the_p99_under_three_seconds`.
