# A flood's goodput is far below the sustainable rate on fast cores

**This is open.** A model found it with `.ci/check-overload`, on an Intel Xeon with AVX-512 IFMA. The check is unchanged, and fails there in some runs.

Each row is one run. The runs of a group shared the otherwise idle machine, each with its validators on a core of its own.

| Group | Build | Calibration, /s | Flood, /s | Result |
|---|---|---|---|---|
| 1 | 98c55efd | 1,000 | 336 | Goodput and recovery failed |
| 2 | 98c55efd | 328, 293 | 289, 285 | Both passed |
| 2 | c6ed54bf | 345, 381 | 301, 296 | The first failed its recovery, with a p99 of 3.6 s |
| 2 | Release 0.5.0 | 294 | 236 | Recovery failed, with a p99 of 5.1 s |
| 3 | 98c55efd | 398 | 245 | Goodput failed |
| 3 | c6ed54bf | 450 | 260 | Goodput failed |
| 4 | 98c55efd | 348 | 300 | Passed |
| 4 | Without the short interval | 958, 950 | 348, 356 | Goodput and recovery failed |

Groups 1 and 2 had a background job on four other cores. On a loaded machine, 7987f52f also missed the latency limit, with 8,156 ms.

**Why the result varies.** The flood always gives 240 to 360 a second, but the calibration does not. At one block a second, the core carries about 1,000. Without the short interval, both calibrations reached that, so the others probably met a late block, whose short interval then took the CPU time. The check passes only if its calibration has already collapsed in that way.

**A wrong guess.** I expected the short interval to explain the flood too, which has over two views a second here, against under one on the earlier machines. A build without it still had 2.1. So something else starts those views early, and I did not find what.

**Left to try.** Find that trigger, and profile the validators' core during the flood, including the cost of refusals.

**Rejected.** A longer calibration would make the check pass by hiding the collapse.

**Test.** Only `.ci/check-overload`. No deterministic test shows it.
