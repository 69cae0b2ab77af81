# A slow iterable stopped failover in `submit_all`

A model that tried public bug reports of other systems found it in release 0.3.0.

## How it showed

With a generator that took 50 ms for each transfer and a silent preferred validator, the first 256 transfers timed out after one attempt.

## Cause

The thread that handles answers and timers also took up to 256 items at a time from the iterable.

## Fix

Unless the input is a short list, the dispatcher runs on a second thread and starts each transfer at once. The iterable stays on the calling thread, because a generator that stores transfers in SQLite cannot run on another.

## Cost

One more thread for each such call.

## Test

`test_blocked_iterable_does_not_stop_failover` in `python/tests/test_submit.py`.
