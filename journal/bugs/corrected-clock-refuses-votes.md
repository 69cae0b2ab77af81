# A corrected clock refuses to vote while block time is ahead

Found by a model that tested fresh seeds in the simulator: `morrow sim run --scenario chaos --seed 210002342 --validators 6`. **This bug is open.** It was not tried on real processes.
All clocks stepped 131 s ahead and back, and block time followed. One clock of a bare quorum then briefly stepped 27 minutes back. No block became durable in the 62 s until the run ended.

## Cause

The [fix for gradual corrections](gradual-correction-expires-ids.md) caused it. A validator leaves out each forward step that ends behind block time, so its witnessed time stays at the lowest reading.
That is meant for its own proposals, but `accepts_proposal` takes its upper bound from the same value. The validator refuses every proposal until its wall clock reaches block time.
With a lead of 40 s instead of 130 s, blocks resumed after 29 s.

## Options

None was built. Undoing that fix would expire ids early, which is worse than this stall. Accepting every witnessed time up to the latest block's timestamp looks sound, because such a time does not move block time.

## Test

`known_issue_corrected_clock_votes_while_block_time_is_ahead` is expected to fail. Its scenario passes without the backward step, and on 0.3.0.
