# One interrupted file turned the reference window off

Found by a model that tested release 0.5.0 on real processes.

## How it showed

With a window of 10 minutes, a payment that followed a killed `submit --file` was still remembered ten hours later.

## Cause

Only a prefix of the rows is forgotten, and it ended at the first row of an unfinished file.

## Fix

Those rows are appended again before the prefix is forgotten.

## Options

Forgetting them would let a rerun with a later creation time and rewritten references pay twice.

## Test

`window_forgets_the_payments_after_an_unfinished_file_and_keeps_its_rows`.
