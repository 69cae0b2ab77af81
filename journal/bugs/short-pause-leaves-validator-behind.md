# A short pause left a validator behind

Found by a model that tested the fixes of catch-up on real processes.
After a suspension of 4 s on paths of 1 MB/s, a validator ran too few downloads to gain on the network.

[`bugs/per-peer-limit-blocks-catch-up.md`](per-peer-limit-blocks-catch-up.md) describes the mechanism and what was changed.

## Test

See that file.
