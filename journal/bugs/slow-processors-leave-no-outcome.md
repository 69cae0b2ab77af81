# An overload of slow validators again left transfers without an outcome

Found by a model that tested release 0.5.0 on real processes.

## How it showed

With 31 validators on two cores and 21,000 transfers a second, the p99 was 24 to 30 s. In six of eleven runs, tens of thousands had no outcome 12 s after the load. Release 0.4.x had 5.6 to 9.5 s.

## Cause

The overload raises the validators' delay estimate, which stretched the client's attempt timeout from 1.8 to 5 s. The four periods of growth and the allowance for pauses stretched with it, and late receipts counted as on time, which hid late refusals.

## Fix

Both clients measure growth and pauses by the timeout without the estimate. A period still ends only with a block. In Rust, a raised estimate also lets late refusals count, and extends the time for which a full validator is remembered. Clients that do not shed are unchanged.

In the client's model, with an estimate of 0.5 s, the longest wait for an outcome is:

| Receipts and refusals | Without an estimate | Before | After |
|---|---|---|---|
| Prompt | 3.2 s | 9.4 s | 3.2 s |
| 1.5 and 0.6 s late | 4.4 s | 11.4 s | 4.4 s |
| 2.5 and 2 s late | 9.4 s | 14.5 s | 9.5 s |

## Options

A fixed limit on the wait of every unsent transfer would shed the backlog of a burst or a stall, which drains.

## Test

`raised_delay_estimate_does_not_delay_the_shedding` in `crates/morrow-client/tests/client/spreading.rs` and in `python/tests/test_overload.py`.

## What remains open

The finder's script still fails with the fix. In one run on four cores of a busy machine, 271,139 transfers were acknowledged and 274,861 had an unknown outcome. The p99 was 10.9 s, and the maximum 13.5 s. It has not run on an idle machine, and no test of the project reproduces the failure.
