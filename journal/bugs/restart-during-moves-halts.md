# A restart during moves halted the network

Found by a model that tested the fixes of restarts.
A moved validator that restarted while it still abstained forgot that it was a clean copy.

[`bugs/overlapping-moves-halt.md`](overlapping-moves-halt.md) has the cause, the fix and the tests.
