# Blocks resumed late after a partition

Found by a model that tested faults on 49 machines, on 0.3.0.
After a partition of 12 s with 13 hostile validators, no block became durable for 5.8 s, against a limit of 5 s.

## Reproduction

The simulator does not show it: with 49 validators, one worker each and 20,000 transfers a second, three seeds had no gap over 1 s.

Real processes do. 16 validators, of which 4 ran `mixed`, shared four cores, and `bench load --rate 5000` kept those over 90% busy. `nft` dropped the packets between 6 and 10 of them for 12 s.
The timelines showed a block that was finalized within 1.5 s of the heal. One validator fetched 194 of its batches, and sequenced it 4.1 s later.

## Cause

Those batches need only a hash. They shared a queue, a limit of eight jobs and the lowest thread priority with the signature checks of the whole backlog, and each level of a missing chain waited again.

## Fix

While a block waits and no ordinary job can start, the queued batches that need no signature check get a job of their own, at the priority of sequencing.

| Longest gap in the 14 s after a heal, at four validators | Six partitions each, in three runs |
|---|---|
| Before | 1.9, 4.7, 5.2, 6.5, 3.4 and 3.7 s |
| After | 1.8, 1.4, 3.4, 2.7, 2.0 and 1.9 s |

The runs alternated on a busy machine, and the builds differed by a few other fixes too. The run on 49 machines was not repeated. A batch that is already in a running job still waits for it.

## Cost

One search of the queue every Δ / 10 while a block waits.

## Tests

`finalized_batch_does_not_wait_for_the_signature_checks_of_others` in `morrow-core`. CI allowed every stall 20 s, and `.ci/check-stalls` now requires 5 s. It does not saturate the cores.
