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

## A second cause: banks that share a client

The finder's script still failed with that fix. Runs on a busy machine misled: the generator lacked CPU time, or validators with a scheduling group each lost their threads' priorities.
On idle cores, the validators acknowledged only about 1,000 transfers a second, and the slowest ones were first sent after up to 27 s. So they waited in the client.

A client has one submitter for each bank, and they share the streams' credit. The bank with the lowest index was always served first, and took it. The others sent little, and most blocks held none of their transfers.
Only the receipt of a new block ends a period of growth, so they took the overload for a stall, and kept their backlogs. A gateway has one bank, and was not affected.

The banks now take turns at the credit, and a verified block counts as progress for all of them. The Python client has no shared credit.

The script's workload, with six networks side by side on an otherwise idle machine of 32 cores. All rows but the first have the [early sign of a queue](slow-links-delay-receipts.md).

| Change | Runs | With unfinished transfers | p99, s | Acknowledged, thousands |
|---|---|---|---|---|
| Before | 16 | 12, up to 76,106 | 16 to 30 | 21 to 35 |
| Only that sign | 18 | 13, up to 67,502 | 15 to 30 | 24 to 31 |
| Turns alone | 3 | 1, with 208 | 16 to 22 | 25 to 31 |
| Shared blocks alone | 3 | 0 | 13 to 16 | 24 to 28 |
| **Both** | 3 | 0 | 14 to 15 | 23 to 27 |
| Both, and an overloaded, blocked validator lets no measured round trip grow its windows | 3 | 0 | 12 to 15 | 22 to 27 |
| Both, and it ignores the round trip altogether | 3 | 0 | 9.3 to 10.6 | 19 to 23 |

The tests are `no_bank_takes_all_of_the_shared_credit` and `bank_without_receipts_sheds_while_another_sees_blocks` in `morrow-client`.

## A third cause: jobs counted as a long path

Every transfer then had an outcome, but the script also requires a p99 under 10 s, and still failed. The quorum round trip includes the time of jobs, so the overload raised it to about 1 s.
The flow controller took that for a long path, and made windows and queues about four times as long.

The last row removes that. It was not kept: it still missed 10 s in one run of three, acknowledged an eighth less, and would narrow the windows of a busy machine on a path that really is long.
A fix needs the path's delay apart from the processing delay, and peers claim their syncs and jobs as one number.

The flow controller now leaves out the own time of jobs, and as much of each peer's claim. Long paths and slow syncs still count, unless this validator's own jobs are as slow as those syncs.
The test is `slow_processors_do_not_lengthen_the_submission_queue`.

## What remains open

The script ran six times with each release build, alternately, on a machine that other work overloaded. In four of each, the generator lacked CPU time, which voids the run; their p99 was 11 to 26 s with either build.

| Valid runs | p99, s | Acknowledged, thousands |
|---|---|---|
| Before | 6.7, 13.2 | 152, 138 |
| After | 5.9, 8.5 | 108, 158 |

That is too little to call the bug fixed. The simulator's overload does not raise the round trip, so this change does not affect it, and one of its ten seeds has a p99 of 10.04 s.
`known_issue_overload_of_slow_processors_keeps_the_p99_under_ten_seconds` is expected to fail.
