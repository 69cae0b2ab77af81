# A pause counted as an overload

Found by a model that tested consensus on 0.3.0, and saw no block for 5.3 s after a long pause, once.

## Cause

A job's duration is the time from its start to its result, which includes any pause of the process. One such sample kept the moving average high for several jobs.
An overloaded validator runs few of them, and meanwhile adds 20Δ to its timeouts.

## Fix

A sample counts as at most 4Δ. The backoff reaches its limit at 2.7Δ, so a lasting overload gets the same one, after one more job. Whether this caused the gap of 5.3 s is not known.

## Test

`pause_during_a_job_does_not_count_as_a_lasting_overload` in `morrow-core`. Without the fix, all 25 validators are still overloaded three blocks after the pause.
