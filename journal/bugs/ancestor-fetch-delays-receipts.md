# A returning validator fetched missed proposals one at a time

Found by a model that tested 20,000 simulated seeds on 6157799. It has not been run on real processes.
`morrow sim run --scenario hostile-outages --seed 170002823 --validators 10` broke P4 with `lane-starved`, also on 8ac27be.

## Cause

While one honest validator is cut off for 12 s, the coalition lets about 350 blocks finalize without making them durable. The returning validator can download only durable blocks.
It asked for the other proposals one parent after another, which took up to 19 s, and every receipt needs its vote.

## Fix

`GetAncestors` asks for a proposal and its ancestors down to the requester's last block. An answer has at most 64 proposals, and ends once its cuts reach 128 KiB. One request is open at a time.

| Option, rejected without being built | Reason |
|---|---|
| Answer on the control connection | A peer gets 128 KiB/s there, which is 20 full proposals of 150 validators. |
| Replace `GetProposal` | A bulk answer can wait behind batches, or be dropped. Both requests run, so the old pace remains the worst case. |
| Accept a short chain | A hostile peer that sends one proposal at once would be the fastest source, and its answer would close the request before an honest one arrived. |

| `missed-proposals.toml`, seeds 1 to 60 | Before | After |
|---|---|---|
| Runs with a violation | 3 | 0 |
| Slowest receipt of all runs, including the outage of 12 s | 31.0 s | 14.8 s |
| Seed 1, from the end of the outage to the last outcome | 19.0 s | 4.1 s |

## Cost

Two new messages in peer protocol 5. Peers prune the proposals of durable blocks, so a validator that also lacks durable blocks gets the last chain only once it has downloaded those.
The validator still sequences every missed block, so the delay still grows with the outage.

## Test

`missed-proposals.toml` in `morrow-sim`, and `crates/morrow-core/tests/scripted/ancestors.rs`.
That file also has forged, unlinked, oversized, unrequested and repeated answers, and a flood of requests. They found no bug.
