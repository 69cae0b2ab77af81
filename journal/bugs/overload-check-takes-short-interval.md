# The overload check took the short interval for the normal pace

Found by a model that tested the release with `.ci/run`. `overload-pace` failed in two of three runs on a machine that sustained only about 300 transfers/s, once while it was otherwise idle.
That flood had 1.35 blocks/s and no failed view, against 2 views/s in the first step.

## Cause

The first step offers 250 transfers/s, which is no light load there. A second model, which accepted this change, measured 1.08 blocks/s at 20 transfers/s and 1.83 at 250.
Most validators reported the overloaded mode at both rates, so the extra blocks probably come from the few that leave it for the short interval.

In two more runs each of the old check, 0.3.0 passed with 1.23 and 1.17 blocks/s in the flood. This release passed with 1.18, and failed with 1.00. That neither shows nor excludes a slowdown of a tenth.

## Fix

The expected pace is at most one for each block interval. The workload and the fraction are unchanged, and so is the limit wherever the first step is light.
Where it is not, the limit is now 0.8/s, which is lower than before: the check no longer requires an overload to keep the short interval.
A lower first rate would change the workload, and one late block could still start the short interval.

## Test

`test_short_interval_in_the_first_step_requires_the_configured_pace`.
