# `follow --from-time` failed for the present time

A model that tested the clients found it. A time after the latest block was an error, although `--from-height` waits.

**Fix.** It follows from the block after the latest header that it sees, and skips blocks before the time. That is right even if the header comes from a lagging node.

**Test.** `follow_waits_for_a_time_that_the_log_has_not_reached`.
