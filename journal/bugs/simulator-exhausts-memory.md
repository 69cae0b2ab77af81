# A scenario file with saturated lanes exhausted the simulator's memory

Found by a model that tried to [reproduce a halt](saturated-lanes-stop-receipts.md): 16 of 18 runs ran out of memory.

## Cause

Each validator keeps its own blocks in memory, unless they are shared. The default shared them from 50 validators or 5,000 transfers a second on, and generated attacks asked for it themselves.
A scenario file with 49 validators and hostile lanes at the whole data budget met neither condition.

`needed_validator.toml` with that attack passed 6 GB after 100 s of real time, and was still growing. With `sharing = "blocks"` it ended without a violation, in about 0.6 GB.

## Fix

The default also shares blocks if the adversary sends bulk data, and all disks together could receive more than the 14 GB to which `chaos` limits itself. Sharing changes no trace.
A process that a fault restarts still has its own disk, and a run with changes of members shares nothing.

## Test

`blocks_are_shared_if_hostile_lanes_could_fill_the_memory` in `morrow-sim`.
