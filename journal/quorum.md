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

The first choice was n - f alone. Spare overlap is worth more to a settlement network than spare liveness: a restored backup that
nobody declares is an extra fault that nobody sees. Runs on machines then showed the price. With 49 validators silent, each round waits
for the slowest of the other 101, and a network in three equal sites stops when it loses one.

So the quorum is now a parameter of the epoch, and n - f is its default. It is still the threshold of the key. A genesis therefore
needs no new field, and only a change with a fresh key can alter it. Such a change records the number, because admins approve a change
before its ceremony has made the polynomial. I expected a range of values. There are at most two, and two only if n is a multiple of 3.

## Measurements

Simulated, 150 validators on the uneven reference machines, 20,000 transfers/s, 15 s, seeds 1 to 3. Times are in ms.

| Scenario | Quorum | Median notarize round | p50 | p99 |
|---|---|---|---|---|
| `withhold-votes` | 101 | 108, 117, 133 | 775, 816, 896 | 1,178, 1,218, 1,333 |
| | 100 | 89, 95, 97 | 700, 713, 714 | 980, 1,010, 1,043 |
| `split-vote-silent` | 101 | 113, 117, 120 | 1,052, 1,166, 1,164 | 2,312, 2,112, 2,395 |
| | 100 | 87, 94, 111 | 901, 1,032, 970 | 1,984, 2,285, 3,357 |

Leaving out one machine saves a fifth of each round. Another key elects other leaders, so the last two rows' p99 shows the luck of the
election and not the quorum.

## The thresholds that depend on it

Each argument needs only 2q > n + f and q ≤ n - f.

| Rule | With q = 100 | Argument |
|---|---|---|
| Certificates, confirmations of a candidate, ceremony ballots, approvals of a change or a generation | 100 | Two sets share an honest member. |
| Answers for a lost vote log | 100 peers | Without the validator itself, they share 2q - n > f members with the signers of any certificate. |
| A client's fresh height, a recovery's reports, a block that nobody holds | 100 | They include an honest signer of every receipt. At q = 101, 99 would do, but one rule is simpler. |
| The seed stays secret | Until 51 honest votes | The other 99 are no quorum, so no later cut is certified. |
| A batch is available; proposable | 90; 139 | 41 honest holders are still over a third of the 101, which bounds the available batches. |
| Shards that restore a batch | 95 | Two sites can restore it. |
| A change keeps a holder | q - removed > next f | It uses the quorum of the epoch that ends. |
| Safe to stop | Fewer than n - q absent | It was written as f, which is right only for the default. |
| Echoes, accusations, the committee | f + 1 and 2f + 1 | They need no overlap, and 99 remain after the loss of a site. |

`twins` forks networks of 6, 9 and 150 validators at 2f + 1, which is one below the smallest value there, and at neither safe value
(`crates/morrow-sim/tests/quorum.rs`).
