# Unrequested snapshots fill a validator's link

Found by a model that tested attacks on 150 machines, on 0.3.0. **This bug is open.**
49 peers sent one validator 123 MB/s. With their votes withheld, the p99 rose to 3.7 s.

## Cause

Each peer has its own limit, and their sum exceeds the link.

## State

Nothing was tried yet. A simulation with 16 validators on 100 Mbit/s did not show it: its p99 was 1.4 to 1.5 s with and without the flood. The test therefore checks the limits, not the delay.

## Test

`known_issue_hostile_peers_can_fill_a_link_within_their_limits` in `morrow-node` is expected to fail.
