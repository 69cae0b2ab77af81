# An observer was ready while block time was ahead

Found by a model that tested the operator's tools on 0.3.0.
Readiness compared the latest block's time with the observer's clock, so an observer that was behind could report ready. It has the cause, the fix and the test of [an observer with a slow clock](bug-observer-ready-while-behind.md). **It stays open for an observer that reaches no source.**
