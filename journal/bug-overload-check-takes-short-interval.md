# The overload check took the short interval for the normal pace

Found by a model that tested the release with `.ci/run`. `overload-pace` failed in two of three runs on a machine that sustained only about 300 transfers/s, once while it was otherwise idle.
That flood had 1.35 blocks/s and no failed view, against 2 views/s in the first step.

## Cause

The first step offers 250 transfers/s, which is no light load there. Its pace rose from 1 to 2 views/s, as it does when late blocks start the short interval. An overloaded validator returns to the whole interval by design.

## Fix

The expected pace is at most one for each block interval. The workload and the fraction are unchanged, and so is the limit wherever the first step is light.
Where it is not, the limit is now 0.8/s, which is lower than before: the check no longer requires an overload to keep the short interval.
A lower first rate would change the workload, and one late block could still start the short interval.

## Test

`test_short_interval_in_the_first_step_requires_the_configured_pace`.
