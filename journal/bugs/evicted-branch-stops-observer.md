# After 16 recoveries, an observer's valid block was called abandoned

Found by a model that read the checks of branches.
An observer was down for 16 recoveries, and its sources pruned the blocks between. Its error advised starting with an empty data directory.

## Cause

The survey could not restore the evicted id of the observer's branch, and an unknown id counts as another branch.

## Fix

The observer still exits, because its block may be abandoned. The error now says that this is undecided, and advises `--import`, whose blocks link the two branches.

## Test

`observer_on_an_evicted_branch_resumes_with_an_archive`.
