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

Resident memory rose from about 65 to 71 MiB between minutes 5 and 25, and then stayed there. I suspected a
leak of 2 KB per block. A temporary counting allocator, at 25 blocks and 15,000 transfers a second, showed none:
over 7,000 blocks and 4.2 million transfers, the lowest live heap of each 20 s went from 5.1 to 5.3 MiB up to
5.3 to 5.6 MiB, while resident memory went from about 51 to 60 MiB.

The difference is freed pages that mimalloc keeps. In one network, two validators with `MIMALLOC_PURGE_DELAY=0`
stayed at 46 MiB, and two with a delay of 1 s reached 58 and 63 MiB. I left the default: purging at once is a
system call and page faults for each freed batch, to save 15 MiB. That cost was not measured.

## Where the scrub starts

The scrub began at the highest block at every start. At 8 MiB/s, a validator that restarts daily never saw
anything below its newest 675 GiB. Storing the cursor needs a new file or manifest field, and a write for a job
that otherwise only reads. A random first height needs no state. Its price is that covering a history of k
restart periods takes about k ln k of them instead of k.
