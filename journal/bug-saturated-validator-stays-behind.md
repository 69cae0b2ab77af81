# A validator on a full link or core stays behind

Found by a model that tested catch-up and floods in the simulator and on real machines, on 0.3.0. **This bug is open.**
A validator whose link carries under about 1.7 times the live traffic does not catch up until the load falls.

## Cause

Peers keep sending it live batches, which it cannot use yet and later downloads again as blocks.

## State

The simulator shows it with ten validators, also after [the fix of downloads](bug-reference-load-catch-up.md). Sending no live data to a peer that is behind was not tried yet, and the case of a full core was not run.

## Test

`known_issue_validator_on_a_full_link_stays_behind` in `morrow-sim` is expected to fail.
