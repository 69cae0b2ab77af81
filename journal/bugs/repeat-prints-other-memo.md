# A repeat of `submit --json` printed a memo that is not in the log

Found by a model that tested release 0.5.0 on real processes.

## How it showed

A paid reference was repeated with another `--expires-at`. The output had the original id and the repeat's memo.

## Cause

The memo came from the request, but contents are compared without the deadline.

## Fix

It comes from the stored or fetched receipt. If none arrives within 3 s, `memo` is omitted.

## Test

`repeat_with_another_deadline_prints_the_ordered_memo`.
