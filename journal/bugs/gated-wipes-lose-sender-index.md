# Gated wipes lost the sender index

Found by a model that tested storage and the operator's tools on real processes.
With unequal retention periods, the documented wipes left one holder of the index of pruned blocks, and new keys could not pay.

[`bugs/maintenance-loses-sender-index.md`](maintenance-loses-sender-index.md) describes the mechanism and what was changed.

## Test

See that file.
