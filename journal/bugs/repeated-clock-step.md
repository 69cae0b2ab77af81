# A repeated clock step misdated receipts

Found by a model that tested recorded histories against the promises, on 0.3.0.
All clocks stepped an hour ahead, were corrected, and stepped again within 32 blocks. Receipts were dated 26 s in the future, and an id with 15 s left was `expired`.

## Cause

Elapsed time had two sources, the witnessed time and the network clock. While proposals contradicted the network clock, the first advanced block time and the second stood still. The next step then added the same period again.

## Fix

Proposals have version 4, for which the sequencer takes elapsed time from the witnessed time alone. The step budget moved from the sequencer to the witness; see [small steps](small-clock-steps.md).
Removing only the repeated period from the old rules would have kept the two sources, and with them the feedback behind three other bugs.

The cost is a new proposal version, and so data directory 4 and peer protocol 5. The rules of versions 2 and 3 stay in `clock/version_3.rs`, because a proposal that was finalized before an upgrade must keep its header.

## Tests

`repeated_large_step_is_ignored_each_time` and `no_series_of_steps_moves_block_time_beyond_the_budget` in `morrow-types`.
