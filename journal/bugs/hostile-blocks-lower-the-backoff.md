# Hostile blocks lower the backoff that honest turns need

**Fixed** by [the median of 2f + 1 proposers](../backoff.md).

Hostile validators answer queries promptly, which keeps the delay estimate at Δ, and vote only for their own blocks. An honest turn then needs the
slow validator and misses its deadline. A hostile turn is quick, so it resets the count of failures and lowers the backoff.

Seven scripted validators, two of them hostile, in one run of two minutes each:

| The slow validator's sync | 0 | 300 ms | 500 ms | 800 ms | 1,000 ms |
|---|---|---|---|---|---|
| Blocks | 120 | 211 | 159 | 129 | 109 |
| Hostile share | 22% | 31% | 50% | 54% | 64% |
