# Blocks resumed late after a partition

Found by a model that tested faults on 49 machines, on 0.3.0. **This bug is open.**
After a partition of 12 s with 13 hostile validators, no block became durable for 5.8 s, against a limit of 5 s.

## Cause

Unknown. [Raised timeouts](bug-outage-raises-timeouts.md) and [the durability backlog](bug-durable-backlog-never-drains.md) each delay such a recovery.

## State

The second is fixed. The run has not been repeated.

## Test

None of its own. `known_issue_outage_raises_the_timeouts` shows a late recovery from a partition.
