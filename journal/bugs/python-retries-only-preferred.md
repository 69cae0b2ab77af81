# Python retried only its preferred validator

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

The preferred validator refused everything as too early, and the others were down for 3 s. About 715 of 1,000 transfers ended as `Unknown` after 60 s.

## Cause

After each pause the router chose the preferred validator again, because that refusal neither paces nor suspends it.

## Fix

A transfer remembers who has failed in the current round, and goes to the others first. Pacing on that refusal was rejected, because one id from the future would then slow all other transfers.

## Cost

None.

## Test

`test_retries_leave_a_preferred_validator_that_refuses_everything` in `python/tests/test_submit.py`.
