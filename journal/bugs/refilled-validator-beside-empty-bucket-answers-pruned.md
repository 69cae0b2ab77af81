# A refilled validator beside an empty store answers `pruned`

A model that tested the archive fixes found it on real processes. After `--fill-validator` or a restored backup, the start ignored and overwrote the key directory's record of archived heights. It now unites both records.

[The entry of its family](wiped-node-beside-empty-bucket-answers-pruned.md) has the fix and its tests.
