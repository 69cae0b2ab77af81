# A node with a gap kept `--skip-pruned` from skipping

## How it showed

A model that tested the clients and connectors found it. A validator without retention was down until its peers had pruned. A key with a transfer in that gap could not be reconciled.

## Cause

Only `first_height` was read, which is 1 at such a node.

## Fix

Each node is asked for its next stored block after the cursor, and a departed member whose log ends below it is ignored. `reconcile` reads the blocks before a gap and then skips again. The first version skipped only once,
and failed the test, whose cursor is below the gap.

## Cost

One more request to each node when a block is unavailable.

## Test

`gap_of_a_validator_without_retention_is_skipped_as_pruned` in `morrow`.
