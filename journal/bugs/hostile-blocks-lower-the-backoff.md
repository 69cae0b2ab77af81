# Hostile blocks lower the backoff that honest turns need

**Open.** It needs one honest validator far beyond Δ beside f hostile ones, so it breaks no promise for a stable network.
Test: `known_issue_attackers_lead_under_half_of_the_blocks_beside_a_very_slow_validator`.

Hostile validators answer queries promptly, which keeps the delay estimate at Δ, and vote only for their own blocks. An honest turn then needs the
slow validator and misses its deadline. A hostile turn is quick, so it resets the count of failures and lowers the backoff.

Seven scripted validators, two of them hostile, in one run of two minutes each:

| The slow validator's sync | 0 | 300 ms | 500 ms | 800 ms | 1,000 ms |
|---|---|---|---|---|---|
| Blocks | 120 | 211 | 159 | 129 | 109 |
| Hostile share | 22% | 31% | 50% | 54% | 64% |

No fix was tried. A backoff that follows the *share* of failed turns over a long window, instead of a series, would be hard for a third of the proposers to lower.
