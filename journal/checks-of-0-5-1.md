# Checks of release 0.5.1

Models ran these on one machine with 32 cores, mostly at a load average above 100. Each is one run. [Attacks on 49 processes](attacks-on-49-processes.md) has further ones.

| Check | Commit | Result |
|---|---|---|
| `morrow sim sweep` on the 50,000 seeds from 310,000,000. A fifth were `chaos`, and half had a guard committee of 62. | c6ed54bf | One [false alarm](bugs/simulation-ends-before-finalize-vote.md) |
| Each of the 17 fuzz targets for 120 s, without a sanitizer | 26bce323 | No failure |
| `scripts/check-upgrade` from 0.1.0 to 0.4.1 | c6ed54bf | Passed |
| The same from 0.5.0 | 26bce323 | Passed, once the script gave that release `--created` |
| `scripts/check-live-upgrade` from 0.4.1 and from 0.5.0, at 2,000 transfers a second after 30 s | c6ed54bf | Passed |
| 162 scripts of the bugs of 0.2.0 and 0.3.0, unchanged | c6ed54bf | 105 passed. 55 need changes or fail on 0.5.0 too, and were not adapted. One more has an outdated step, and one showed [a regression](bugs/idle-follower-key-check-expires.md). |
| `benchmark/fault_run` with 49 processes, Δ = 1 s, 2 s blocks and 200 transfers a second. A kill of all validators stood in for the power cut. | 8265523a | All 73,000 transfers were acknowledged, with a p99 of 19 s. **One check failed:** [the runner published no record](bugs/fault-run-publishes-no-record.md). |
| The same with 7 processes and the repaired runner | 8265523a | Passed |
| 41 recorded histories with an independent checker: power losses, hostile members in recoveries, changes, clocks, read errors, mixed releases, TLS, keys in a token, the reference window and lying nodes | c6ed54bf | No violation. Further runs failed on errors of the checker or on slow syncs of the shared disk. |
| The scripts of 46 finds in this release | 98c55efd | 38 passed. Five show known issues. Two stop at a wait that their fix has added, and adapted copies passed on earlier commits. One [passes in part](bugs/incomplete-index-stops-converted-key.md). |

## The last checks

Only [the undoing of one fix](bugs/overload-goodput-falls-on-fast-cores.md) changed the code after 3cfc543f. It returns the pacemaker to that of a94c8459.

| Check | Commit | Result |
|---|---|---|
| `morrow sim sweep` on about 24,000 seeds from 410,000,000 | 0c2812a9 | [One open bug](bugs/start-after-step-fails-turns.md) |
| The same on the 50,000 seeds from 420,000,000, with a fifth of `chaos` and both committee sizes | 3cfc543f | **One failed,** as it does on 0.5.0. In `chaos` seed 420019134 with 12 validators, all honest clocks are 280 days behind during the first two blocks. Blocks then stop, which fits the documented wait for `confirm-time` after a day: the seed passes with ten hours instead. The simulator's check is unchanged. |
| Each of the 17 fuzz targets for 120 s, without a sanitizer | 3cfc543f | No failure |
| 0.5.0 and 0.5.1 alternately, three times each | 3cfc543f | [Performance](../docs/reference/performance.md) has the figures. The p99 of batches of 10,000 was 1,454, 1,354 and 1,347 ms, against 1,493, 1,338 and 1,540. |

A model that wrote none of the code ran these on 3cfc543f, at the same time and on saturated cores. The counts are of first runs.

| Check | Result |
|---|---|
| 171 scripts of the bugs of 0.5.0, and 11 copies with steps that the documents now prescribe | 179 passed, and three show known issues. |
| The scripts of the halt, of large networks and of slow processors | The first passed. The second had a p99 of 4.8 s, and the third's generator lacked CPU time. Both passed a rerun. |
| 154 scripts of the bugs of 0.2.0 and 0.3.0, with outdated commands translated | 150 passed, and two show known issues. `invalid_signatures_delay_own_bank` had a p50 of 2.5 s, and `backups_before_resharing_never_resume` lacked a documented step. Both passed a rerun. Eight more were skipped. |
| The scripts of the last 30 finds | 27 passed. One shows a known issue, one stops at its fix's refusal, and one passes with a newly documented step. |
| Upgrades from each release, a live upgrade from 0.5.0, `scripts/check-procedures`, and the README's commands without its build and tests | Passed |
| 12 recorded histories | 11 passed. In the other, and in its four reruns, a quorum's clocks were over 200 s ahead, and block time led by up to 9.9 s, where the checker allows 2 s. In the two traced runs it followed one leader that was 3 s ahead, which the guarantees permit. |
| `benchmark/fault_run` with 150 processes, Δ = 1 s, 2 s blocks and 100 transfers a second. A kill stood in for the power cut. | No check failed. All 60,500 transfers were acknowledged, with a p99 of 12.5 s and a gap of 13 s at the kill. |
