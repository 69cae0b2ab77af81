# A corrected clock refused votes while block time was ahead

Found by a model that tested fresh seeds in the simulator. It caused nine of the eleven failures among 12,000 runs of `chaos` on 0.4.0, under three names:

| Violation | Seeds |
|---|---|
| `stall` | 572215194 and 572217631 with 4 validators; 572215544, 572218103 and 572219428 with 7 |
| `payments-not-resumed` | 572214043 with 7 |
| `honest-proposer-listed` | 572217952 with 4; 572215758 and 572219536 with 7 |

In each, block time had followed clocks that were ahead, and one clock then stepped back and was corrected. The known issue put the stall at 150 s. After a start under wrong clocks it lasts as long as their error.

## Cause

The [fix for gradual corrections](gradual-correction-expires-ids.md) leaves out each forward step that ends behind block time, so the validator's witnessed time stays at its lowest reading.
As a voter it then refused every proposal as too late. As a leader it was refused as too early, and accused. The third row looked like a fault of the timeouts until its seeds were shrunk.

## Fix

Voters compared witnessed times, but only their effect on block time matters, and every witnessed time up to the last block's has none.
A voter's upper bound is now at least that time. While its own time is below it, it has no lower bound.

The upper bound alone, which an earlier version of this entry proposed, leaves the leader refused. Undoing the fix for gradual corrections would expire ids early.

## Tests

`corrected_clock_votes_and_leads_while_block_time_is_ahead`, and the scenario `corrected-clock.toml`. All nine seeds passed with this change on the simulator of 0.4.0.
With this fix and the two others from those seeds, 7,000 runs of `chaos` and 500 of `clock-step` had no failure.
