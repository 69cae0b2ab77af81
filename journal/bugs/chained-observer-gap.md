# A chained observer stopped at its source's gap

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

An observer held blocks 1 to 20 and 74 onward. A second one that followed it stayed at 20, and a ledger waited there without an error.

## Cause

A node revealed only its first height, so a gap inside its history was invisible, and it answered `UNAVAILABLE` there as if the block were about to arrive.

## Fix

The error for a missing block names the next stored height in the trailer `morrow-next-height`, and an observer continues there once that block verifies. A gap that no source can fill gives `OUT_OF_RANGE`, by the rule that makes a lookup say `pruned`. Validators answer alike. A list of gaps in the status was rejected, because it has no bound.

## Cost

A ledger whose only source has just failed to fill a gap stops with an error, even if a later attempt would succeed. An [outage](observer-calls-outage-pruning.md) no longer has that effect.

## Test

`test_gap_inside_the_history_is_reported_and_skipped` in `python/tests/test_observer.py`.
