# The overload test failed on a busy machine

Found by a model that tested `.ci/run` on a clean clone of 0.3.0. `load::excess_of_a_lasting_overload_is_refused` failed there, and in 2 of 4 runs
on one core. The client had shed nothing, and 10,000 to 13,500 of 27,000 transfers had no outcome. The test is unchanged.

## Causes

The first guess was the shedding rule alone, as in [slow validators](slow-validators-leave-no-outcome.md). Printing the backlog at the end of each period showed two causes.

**The load generator offered no overload.** It signed at most 2 s ahead. On a shared core the signer slowed down with the validators, so the offered
rate fell to their capacity: `send_lag_ms` reached 17 s while the backlog stayed at a few hundred. Transfers that were handed over after the time limit counted as `unfinished`.

**Uneven blocks hid a real overload.** The rule needed growth in four consecutive periods. One large block, one late block, or a period in which the client had
not been blocked for half an attempt timeout reset the count.

## Fix

- `bench load` signs the first 10 s of its schedule, up to about 33,000 transfers, before it starts. The start waits for at most an eighth of an id's lifetime, and not at all with `--start-at`.
- Both clients count new peaks of the backlog, and allow two periods between them. A late block resets the count only if none of the previous four periods had one,
  so a single outage still keeps its backlog. The results below are of a first rule, which [also shed bursts](recurring-bursts-are-shed.md).

A longer default for `--presign` was rejected, because 10 s at 200,000 transfers/s take 600 MB.

## Results

The test's command ran with four validators and the generator on one core, which compilers shared.

| Build | Runs that shed |
|---|---|
| 0.3.0 | The one run that was read did not, because of the first cause. |
| Fixed, one network a core | 6 of 6 in one series, and 2 of 6 in an earlier one that recorded no periods |
| Fixed, two networks a core | 2 of 6 |

In the four failures of the last row, all four independent networks made no block for 5 to 8 s at the same moment, while nine builds wrote to the same disk. That is a stall, in which a client must not shed.
The test needs blocks during most of its 9 s. It also failed in two full runs of `.ci/run` beside other builds, in one of which the client's own task waited for up to 4 s.
`.ci/run` therefore now finishes its builds and simulations before it starts the networks that use real time, and runs about half as many of those tests at once.

## Cost

A load starts later by the time that this signing takes. Two outages within four periods of each other can now count as an overload.

## Tests

`start_waits_for_the_initial_slices` in `morrow-bench`, `overload_is_shed_when_blocks_are_uneven_or_slow` in `morrow-client`, and
`test_uneven_blocks_do_not_hide_an_overload` in Python. The last two failed before the fix; the first needs the new interface.

## A later failure

The test failed once more at a load average of 340 on 32 cores. The validators made no durable block for most of its 9 s, and the client shed nothing.
