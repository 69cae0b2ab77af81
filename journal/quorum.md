# The quorum size

## Problem

The customary quorum is 2f + 1. With 150 validators and f = 49 that is 99, and the usual intersection
argument silently assumes n = 3f + 1, which would be 148.

## Options

| Quorum | Least overlap of two quorums | Result |
|---|---|---|
| 99 | 48 | All 48 can be hostile, so 49 validators can certify two blocks in one view |
| 100 | 50 | Safe by exactly one validator. One slow honest validator is tolerated beside the 49. |
| 101 | 52 | Safe with two more faults. With 49 silent, every honest validator is needed. |

## Choice

n - f. It is one formula for every size, it satisfies "at least 2f + 1", and spare overlap is worth more
to a settlement network than spare liveness: a restored backup that nobody declares is an extra fault that
nobody sees.

The cost is latency with 49 faulty validators, where each round waits for the slowest honest site.

The threshold is part of the key, not a setting: genesis is refused unless the polynomial has exactly
n - f coefficients. The simulator's `quorum-2f-plus-1` weakening deals keys at 2f + 1 and shows the fork.
