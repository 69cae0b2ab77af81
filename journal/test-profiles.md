# Three test profiles

## Problem

`cargo test --workspace` took 29 minutes on six cores, and its tests with real processes can fail on a loaded machine. CI started each test program from a shell loop.

## Options

| Option | Verdict |
|---|---|
| A `system-tests` feature, or `test = false` on the slow programs | Rejected by argument. Plain `cargo test` would be short, but `clippy --all-targets` would skip those programs, and neither can split one program. |
| `#[ignore]` on each slow test | Rejected by argument. It takes about a thousand attributes, and mixes them with the tests that run for hours. |
| **Filters in nextest's profiles** | Chosen. One file holds them, at the cost of one tool to install. |

The default profile is an allow list. CI runs the `processes` profile and its complement, so no new test can be left out.

## Measurements

The two parts had 679 and 1,056 of 1,735 tests. The default profile's 763 tests took 116 s on two cores of a loaded machine, in one run.

The default profile depends on no timing, but property tests and key ceremonies still draw new random inputs in each run.
