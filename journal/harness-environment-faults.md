# Clock, connection, sync and rolling-wipe faults in the harness

## Problem

Commit 6cbc05c passed every fault of the harness, and still lost blocks to a wipe in turn, pruned on a clock step, and reported
healthy with a blocked disk. Every existing fault stopped a process, so none tested what a running validator says while it cannot
work. The harness also waited several seconds between wipes, which hid a signal that was true too early.

## Options

| Question | Options | Choice |
|---|---|---|
| The network clock for `out-of-range` | Drop the upper bound; read the lag from `lane_indexes`; bound it by the recorded clock steps | The last. The first checks nothing, and the second trusts the sequencer under test. With no step or long outage the rule is exact as before. After one, it is looser by the sampling delay. |
| A silent connection | Stop reading; read and discard | Discard. TCP then sees nothing wrong, so only an end-to-end timeout can pass. |
| Proxy addresses | n² more ports; one loopback address for each dialer | Addresses, so that concurrent cases need only the validators' ports |
| Checking `/safez` | Compare the logs at the end; also read every disk after each wipe | Both. One surviving copy passes the first, although the promise is a quorum. |

## Results

Each case ran with its flags in `.ci/check-faults`, on 32 cores at load averages of 45 to 300. For 6cbc05c, a wrapper replaced
`/safez` and `morrow_whole` with that release's documented signal: voting, and no missing blocks.

| Case | 6cbc05c |
|---|---|
| `clocks`, `clock-restarts` | Block 1 was pruned in both, and the probes got 239 and 17 early `expired` answers. |
| `connections` | No block in the 180 s after `forget-peers`. In a run of `blackhole` alone, the victim did not recover in 180 s. |
| `syncs` | Healthy and voting for all 16 s, and ready too when only one disk was blocked |
| `rolling-wipe` | All seven were wiped within 5 s. The copies fell from six to none, and the network halted. |

All five pass with the fixes. The guess that `forget-clients` alone would fail on 6cbc05c was wrong: its submit stream already had a
10 s timeout, and the slowest transfer took 11.2 s.

Blocks within five views have less margin since leaders can be skipped. With four validators, the default faults took 680 views for
378 blocks, and nine blocks took exactly five views. The earlier core's longest gap was four.
