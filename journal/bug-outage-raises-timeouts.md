# Hostile validators raise the timeouts during an outage

Found by a model that tested consensus with further attackers, on 0.3.0. **This bug is open.**
After a partition of one of 31 validators for 12 s, the last receipt comes 7 to 11 s after the heal.

## Cause

The coalition abandons guarded views, and each doubles the timeouts of its later ranks.

## State

Two seeds of the simulator still give 7.2 and 11.2 s. Resetting the timeouts once messages are timely was not tried yet. Validators must agree on them.

## Test

`known_issue_outage_raises_the_timeouts` in `morrow-sim` is expected to fail.
