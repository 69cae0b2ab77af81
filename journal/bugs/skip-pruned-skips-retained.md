# An outage made `--skip-pruned` skip retained blocks

## How it showed

A model that tested payments and the gateway found it. Connections failed for one second during `reconcile`, which then missed a payment, and the
reference was paid again.

## Cause

A bisection over heights counted each failed request for a header as a pruned block.

## Fix

Every listed node must report its first height, the lowest report counts, and that node must send a certified header for it. Any failure skips
nothing. The skipped range is logged. The follower had the same mistake when it advised the flag, and now does so only if the nodes that answer report
the block as pruned.

## Options

A quorum of reports would tolerate nodes that are down, but the one node with the full history may be among them.

## Cost

A listed node that is down blocks the flag until it returns or is removed from the list. Unlisted nodes cannot be asked.

## Test

`archives_and_receipts_resolve_attempts_in_pruned_blocks`. It fails against the binary of release 0.3.0.
