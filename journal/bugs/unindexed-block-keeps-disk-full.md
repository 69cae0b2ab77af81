# An unindexed block kept a disk full

Found by a model that tested storage and the operator's tools on real processes.
A disk filled during a backfill, whose lowest block is not yet indexed. Retention then pruned nothing, and the validator could not start.

[`bugs/sender-index-stops-retention.md`](sender-index-stops-retention.md) describes the mechanism and what was changed.

## Test

See that file.
