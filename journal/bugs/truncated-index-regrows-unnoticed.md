# A truncated index file regrew unnoticed

Found by a model that tested the fixes of storage on real processes.
The next write left a hole, and the file check read only the first and last entries. `/safez` succeeded while exports failed.

[`bugs/running-check-misses-lost-index.md`](running-check-misses-lost-index.md) describes the mechanism and what was changed.

## Test

See that file.
