# One late probe narrowed the lanes' windows

Found by a model that tested the fixes of overload on real processes.
One peer's late answer counted as a sign of a queue. Beside one slow disk, 16 to 69% of the transfers then ended as `unknown`.

[`bugs/slow-disk-collapses-lane-windows.md`](slow-disk-collapses-lane-windows.md) describes the mechanism and what was changed.

## Test

See that file.
