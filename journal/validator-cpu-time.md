# A validator's CPU time for each transfer

## Problem

At 300,000 to 800,000 transfers a second, a validator of 0.4.0 took 4.7 µs for each, against a target of 2.5 µs. Its profile had Ed25519 at 45%, the kernel at 18%, SHA-256 at 8%, copies at 6% and the duplicate window at 5%.
Sequencing shared two threads with admission, and its jobs waited 67 ms there in a saturated run. Raising single constants had gained nothing, but those builds lacked LTO and were a third slower.

## Changes

| Change | Measured alone, on a busy machine with AVX-512 |
|---|---|
| SHA-256 in 16 lanes for keys, nodes and leaves | 62, 96 and 137 ns became 24, 38 and 54, so a transfer saves 180 ns (`examples/hashes.rs`, fastest of 99). |
| A challenge enters its key's sum unreduced | Timings were within the noise of 1.2 to 2.3 µs. Relative to the unchanged square roots, `perf` showed about 5% of the signature time saved. |
| The duplicate window takes keys in runs, with one atomic operation for each | Not measured |
| The admission job hashes the own batch, instead of the consensus thread | Not measured. That hashing was a tenth of the thread's time. |
| The block pool has one thread more than the signature pool, instead of two | Not measured |

An earlier guess was that 16 lanes need runs of equal lengths. Masking the lanes that have ended is enough, and a message of over five blocks is hashed alone, so that long memos cannot idle the other lanes.

## Together: no gain shown

Four validators with four pinned cores each were offered 600,000 transfers a second for 8 s, on an idle machine, with the two commits alternating.

| | Ordered, thousands a second | µs for each | p99 of receipts, s |
|---|---|---|---|
| Before (1cb7d8cc) | 160, 191, 195 | 24.8, 20.9, 20.5 | 3.9, 2.1, 2.6 |
| After (0461f9fe) | 202, 194, 192 | 19.7, 20.6, 20.7 | 2.0, 2.3, 2.0 |

Signatures took about 16 µs there, which is the speed of the portable code, so that machine seems to have lacked IFMA. The first two changes then do not run, and the load was three times the capacity. The host also delayed the first run.
The comparison must be repeated on a machine with IFMA.

## Not done

- **A longer purge delay of the allocator.** With `MIMALLOC_PURGE_DELAY=2000`, the same six runs ordered 0, 2, 6, 7, 10 and 11% more, with 100 to 270 MiB more memory. It always ran before its control.
  The short delay prevents a drift of memory at the base load (`storage-steady-state.md`), so reusing the large buffers is the better fix.
- Presizing the window's tables: rehashing was 0.4% of the profile.
- A batch verifier for AVX2. Without IFMA, signatures are three quarters of the time.
- Parallel sequencing, and erasure coding outside the consensus thread.
