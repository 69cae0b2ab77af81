# Two attacks with large memos left transfers without a receipt

Found by a model that tested attacks on 150 machines, on 0.3.0. **This bug is open.**
Under `censor-deadline` and `repeat-shards` with memos of 1,500 bytes, 7% of the transfers had no receipt at the end of the run.

## Cause

Probably the many small writes of forwarded shards, which a later change paces; see [the runs](flow-control-runs.md).

## State

It has been seen once. An earlier run with 49 validators at an eighth of the load did not show it, and it has not been run since.

## Test

None, because nothing reproduces it on one machine.
