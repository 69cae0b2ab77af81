# A catch-up dropped honest statements for good

Found by a model that tested the core's promises on real processes.

## How it showed

Under load, a validator was cut off for more than a batch lease, and returned while f others were down. Blocks then stopped for 5 to 12 s and six views, which breaks P4. Nothing was lost.

## Cause

Each block drops the statements that are more than a lease ahead and have under f + 1 reporters, because invented ones would never expire.
A validator that downloads blocks before it knows the current view thereby dropped the whole snapshots of its first f peers. Statements are broadcast once, and the remaining peers were too few to make those batches available.
It therefore refused every peer's proposal until it led a view or the batches expired. After any recovery that order is likely, because a consensus certificate then needs f + 1 witnesses.

## Fix

Such a drop counts as a gap in the statements of each sender, as a drop at the limit of one peer already did. The validator then asks for a snapshot.

Keeping the statements during a catch-up was rejected without being built, because a validator does not always know that it is behind.
The limit on available batches also drops statements, but only those of a lane's lowest batches, which the others have ordered.

## Cost

At most one snapshot from each such peer every 5Δ, while the validator's view is a lease behind. A hostile peer could already cause those requests, by skipping a message number.

## Test

`snapshot_is_requested_after_a_block_drops_a_distant_statement` in `morrow-core`.
