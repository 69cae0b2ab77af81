# A new epoch restarted the timeout of a submission

A model suspected it from reading the Rust client, and another showed it against mock validators. No answer was wrong.

## How it showed

f + 1 members called an id expired, but too few were ready to prove their epoch current. A handover followed 10 s into a timeout of 12 s, and the submission had no outcome after 21 s.

## Cause

Claims of an earlier epoch do not count, so the driver submits the transfer again. The submitter treated that as a new submission, with a whole timeout.
The Python client keeps one start time for each request.

## Fix

The driver gives the submitter the original deadline. Backdating the submission was no option: the submitter relies on its submissions being ordered by age, also to detect an overload.

## Cost

One entry for each repeated submission, until its deadline.

## Test

`new_epoch_does_not_restart_the_timeout_of_an_unconfirmed_expiry`.
