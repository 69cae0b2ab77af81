# Explaining a slow receipt

## Problem

With 49 validators withholding batches, p99 was 5.7 s, and the metrics could not say why. They hold distributions per stage
of a block, but a slow transfer spends most of its time before its block: in attempts, in a lane, and in failed views.

## Options

| Option | Verdict |
|---|---|
| Trace-level logs | They have the events, but no stable format, and share a queue with warnings. |
| A record for each transfer | 20,000 records a second, and transfer ids in a diagnostic file. |
| One record per finished view or batch | Smallest, but a view that never ends, the case of most interest, is never written. |
| One record per step, with each own batch's positions in its block | Chosen. A receipt has a height and a position, which identify the batch, so no transfer needs a name. |

Recording is off by default because only `bench explain` reads the file. Its cost was not measured separately: a view has
about ten records and a batch four, and the consensus thread only puts them into a bounded queue. Fetched batches are counted
and not listed, because hostile lanes decide their number.

Steps overlap: a batch is dispersed while a view fails. The explanation follows one path and gives each stage only the time
since the previous one ended, so the stages add up to the latency. A view that fails while the transfer is still
queued therefore does not appear. The first test with real processes missed this. It paused one leader and repeated the load until a
transfer showed a failed view, which took 30 s, probably because an inactive leader is skipped right after the previous block, before
the next batch exists. The test now removes the quorum, which always shows as dispersal.
