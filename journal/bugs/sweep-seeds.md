# Two seeds of the simulator failed

Found by a model that tested the simulator with fresh seeds, on 0.3.0.
With 16 validators, `hostile-outages` at seed 140011651 failed `lane-starved`, and `reconfigure` at seed 3747 failed `early-pruning`.

## Cause

The finder traced the first to [the durability backlog](durable-backlog-never-drains.md). That seed already passed after the other changes to the peer protocol, so it no longer tests anything.

The second was a fault of the checker. It also checks a validator when that stops, but compared it with the tip of the previous sample, one block too early.

## Fix

The checker takes the stopping validator's own tip into account, as it does in every sample.

## Tests

`stop-between-samples.toml` in `morrow-sim` is the second seed.
