# An observer was ready while block time was ahead

Found by a model that tested the operator's tools on 0.3.0.
Readiness compared the latest block's time with the observer's clock, so an observer that was behind could report ready. It has the cause, the fix and the test of [an observer with a slow clock](observer-ready-while-behind.md).

That fix took sources that did not answer for height 0, and did not apply during an import. An observer is now unready until a ready source has named a height, so one with `--to-height` never is ready.
The test is `test_recent_block_without_a_ready_source_is_not_ready`.
