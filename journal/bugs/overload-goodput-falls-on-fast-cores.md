# A flood's goodput is far below the sustainable rate on fast cores

**This is open: its fix, 9443b5e5, is undone.** A model found it with `.ci/check-overload`, which failed in some runs on an Intel Xeon with AVX-512 IFMA. The check is unchanged.

Each row is one run before the fix. The runs of a group shared the otherwise idle machine, each with its validators on a core of its own.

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

**A wrong guess.** I expected the short interval to explain the flood too, which has over two views a second here, against under one on the earlier machines. A build without it still had 2.1. My next guess, the ticks that an omitted batch leaves unserved, was wrong too.

**Cause.** Votes and certificates took over half of the core. A build that logged the reason for each `Ready`, and could turn each reason off, gave these single runs on a busy machine:

| Turned off | Views, /s | Flood, /s |
|---|---|---|
| Nothing | 3.8 | 409 |
| The short interval | 1.9 | 673 |
| That, and the ticks that an omission leaves unserved | 2.0 | 378 |
| That, and the extra block for a late batch | 1.1 | 853 |
| All of these, and the extra block after a late finalization | 1.0 | 1,203 |

So there were two causes. The overloaded mode ended as soon as it had made the jobs quick, and half of the validators were in the short interval at any time, which is more than the f + 1 whose `Ready` all others echo. And in an overload honest batches miss their tick, which started the extra block that is meant for censors.

**The fix.** Slow jobs fill a leaky bucket. From the fourth in a row, and for up to 20 s after the last, the overload counts as recurring: the validator stays in the overloaded mode, forgets its late blocks, and asks for no extra block for a late batch. A pause of the process delays at most three jobs. The inclusion rule, the extra block for a batch that was confirmed before its tick, and the one after a late finalization stay.

**Rejected.** A longer calibration would make the check pass by hiding the collapse. Refusals were not the cause: at 28,000 instead of 1,500 offered transfers a second, the API's share of the core rose only from 12 to 18%.

**Result.** The fix raised the calibration more than the flood, so the check missed its 70% in four of ten runs:

| Machine | Calibration, /s | Flood, /s | Result |
|---|---|---|---|
| The Xeon, at a load average above 300 | 978, 1,137, 1,088 | 829, 623, 759 | The last two failed |
| The Xeon, four runs at once | 465 to 517 | 751 to 824 | All passed, but only because their step of 1,000 a second got under 300 |
| An idle AMD EPYC | 446, 398, 141 | 310, 272, 188 | The first two failed |

Six further runs at once filled the disk, and show nothing. Each needs about 7 GB with the fix.

**Why it is undone.** The fix doubled the flood's goodput on the Xeon, and a model that tested it found no fault. But the check must pass, its limit must stay, and I did not find what the flood loses beyond its refusals. On the EPYC, the flood got no more than the 285 to 309 that 0.5.0 got on slow cores. **So the check still passes mostly because the extra views lower its calibration too,** which is a weakness of the check and no evidence that a flood gets 70% of what the core can carry.

**Left to try.** Apply 9443b5e5 again, and profile the whole flood against a calibration of equal length. The calibration's windows of 6 s can hold a block too many.

**Tests.** Two expected failures, which pass with the fix: `known_issue_recurring_overload_starts_no_short_interval_when_jobs_are_quick_again` has 160 views in 40 s, and `known_issue_batch_that_is_confirmed_late_gets_no_extra_block_in_a_recurring_overload` has a block too many.
