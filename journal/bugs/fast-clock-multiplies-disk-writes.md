# One fast clock multiplied every validator's disk writes

Found by a model that tested the core on real processes.
A validator and its client were 120 s ahead. For 3.1 MB of transfers, another validator wrote 121 MB, and the client got no answer.

## Cause

The validator admitted ids by its own clock. Each block found them too early, and the lane sent them again in a new batch, which all validators stored.

## Fix

Such a transfer is answered with `busy`. That alone would leave one write for each retry of the client, so the validator then admits ids by the network clock for a minute.
Always admitting by the network clock was rejected: it is outdated after an outage or a step, until the next block.

## Cost

An id that is just too early needs a retry by its client. A fast clock still wastes one block's submissions a minute.

## Test

`validator_with_a_fast_clock_sends_early_ids_once_and_then_refuses_them` in `morrow-core`.
