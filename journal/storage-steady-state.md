# Flat memory and descriptors over a long run

## Problem

In a run of 28 minutes at 2,000 transfers/s, descriptors rose by one per data segment, and one validator's
memory rose by 12% after the duplicate window was full. Both had limits (32 files, 16 MiB of cache), but a limit
that takes hours to reach looks like a leak to an operator. By arithmetic, the cache of block heads alone needed
about 75 minutes to fill at that rate.

## Options

| Option | Verdict |
|---|---|
| A smaller limit only | The count still rises until it is reached, and random lookups reopen files more often |
| An age for each entry | The storage crate has no clock, because the simulator runs it |
| The driver clears the caches every second | Chosen, with a limit of 8 files. It is three lines, and a miss costs one `open` or one head read. |

A lookup from any of 1,000,000 blocks took 38 to 49 µs with 32 files, and takes 43 to 47 µs with 8. The cost
of the clearing alone was not measured.

## What still moves

Over the next one-hour run, descriptors stayed at 33 or 34. Resident memory did not stay flat: 67.3 to 74.1,
66.7 to 70.3, 66.1 to 71.6 and 70.7 to 73.3 MiB from the first third to the last, and the first fails the limit of
10%. After 55 minutes I had taken it for a plateau, wrongly. I suspected a
leak of 2 KB per block. A temporary counting allocator, at 25 blocks and 15,000 transfers a second, showed none:
over 7,000 blocks and 4.2 million transfers, the lowest live heap of each 20 s went from 5.1 to 5.3 MiB up to
5.3 to 5.6 MiB, while resident memory went from about 51 to 60 MiB.

The difference depends on how long mimalloc keeps freed pages. Each column is one validator of one network, with
`MIMALLOC_PURGE_DELAY` set, for 120 s on a loaded machine. The last also served the busiest bank.

| Purge delay | 0 ms | 10 ms | 100 ms | 1 s (default) |
|---|---|---|---|---|
| 25 blocks and 15,000 transfers a second: MiB after 30 s and 110 s | 47, 46 | 49, 51 | 49, 52 | 57, 66 |
| CPU seconds | 49.2 | 49.4 | 48.1 | 49.7 |
| 1 block and 20,000 transfers a second: MiB after 50 s and 110 s | 110, 116 | 84, 90 | 101, 109 | 113, 119 |
| CPU seconds | 19.3 | 19.2 | 19.8 | 20.0 |

A short delay flattens the first workload and not the second, so the cause of the hourly drift is likely and not
proven. At 100,000 transfers/s, 10 ms against 1 s gave 2.3 times the page faults and 8.5 against 7.2, then 12.7
against 10.1 CPU seconds per validator, with 50 to 70 MiB less memory. Those two pairs ran at a load average near 200,
and the load generator did not finish in the first. A fifth of the CPU at a high rate is
a high price for a drift of 7 MiB, so the validator uses 100 ms, which flattened the first workload as well as 10 did. Its CPU cost at a high rate was not measured by itself. Not tried: a delay that follows the load, and fewer threads that allocate.

## Where the scrub starts

The scrub began at the highest block at every start. At 8 MiB/s, a validator that restarts daily never saw
anything below its newest 675 GiB. Storing the cursor needs a new file or manifest field, and a write for a job
that otherwise only reads. A random first height needs no state. Its price is that covering a history of k
restart periods takes about k ln k of them instead of k.

## The hour again

With a purge delay of 100 ms, the four validators' resident memory changed by -2.8, +2.0, +0.9 and +1.1% over the hour. With 10 ms,
on slightly older code, it changed by +4.0, +0.2, +0.3 and +4.7%. So 100 ms is short enough.
