# An earlier report hid a member's `ABANDONS` line

A model that attacked the recovery's channel found it. A member prepared again with later blocks, and the proposer listed its first report, whose signature was still valid.

**Cause.** The description read only the listed report.

**Fix.** It shows the member's signed report in the channel instead, if that is above the kept height. A `prepare` that raises its height asks the operator to announce it.

**Rejected.** No signature can be withdrawn, so a channel's owner can still withhold the later report. That member itself refuses the generation.

**Cost.** None.

**Test.** `proposer_cannot_hide_later_blocks_behind_an_earlier_report` in `crates/morrow/tests/node/generations/procedure.rs`.
