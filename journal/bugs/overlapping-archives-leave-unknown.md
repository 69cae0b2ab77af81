# Overlapping archives left an attempt unknown

## How it showed

A model that tested the clients and connectors found it. The second archive started at the last block of the first, and `reconcile` did not resolve an
attempt whose slot spanned both.

## Cause

Only exactly adjacent spans were joined.

## Fix

Any span that starts within the previous one, or right after it, is joined.

## Test

`archives_and_receipts_resolve_attempts_in_pruned_blocks`. That case of the test was not run without the fix.
