# A hostile peer used up the reset of the backoff

The model that wrote [the backoff](../backoff.md#the-return-of-a-peer) found it. A hostile peer returned in the minute before a partition healed, so the honest return lowered no timeout. The first block then took up to 22 s.

**Fix.** Each peer that was absent during a reset has a budget for a deferred one. That applies once a turn has failed with the timeout that the slowest peer explains, which in a long partition has happened already. The budget returns after f + 1 minutes, or with a quick turn.

**Options.** A budget without the deferral lets 49 peers return one at a time beside a slow validator, and fail every honest turn for minutes. With it, each further reset needs a hostile leader's turn at the full timeout, and an honest one ends the stall.

**What remains.** A hostile return and an honest one are the same input. If the hostile one comes a few seconds before the honest one, the timeouts grow to their limit once, and one turn of up to 6 s fails before the reset. A peer whose absence began after the latest reset waits for the minute, as before.

**Cost.** Beside a sync of 1 s, `deflate-flapping` had the same p99 before and after the fix in four simulated seeds.

**Test.** `hostile_return_before_a_partition_heals_does_not_delay_the_recovery`, which was an expected failure.
