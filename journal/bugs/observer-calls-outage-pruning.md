# An observer reported an outage of its sources as pruning

Found by a model that tested the clients and connectors. An observer had a gap while every source was down for 30 s. It then answered `OUT_OF_RANGE` for a minute, also after they had returned, and a ledger exited.

## Cause

Any failed download marked every gap as one that no source can fill.

## Fix

A gap is marked only if more sources than can be faulty answer that they lack its first block. Otherwise it is requested again after 10 s. An unchanged gap keeps its mark during an outage.

| Option | Verdict |
|---|---|
| Mark it if any source answers a status request | The sources may return between the failed download and that request. |
| Read the claims from the sources' status | Built first. An existing test failed, because it ignored a source that only refuses the block. |
| Believe one source's claim | A hostile source could stop a ledger during an outage of the others. |

## Cost

An observer whose sources are mostly gone for good answers `busy` in a gap, not `pruned`, until its node list is corrected.

## Test

`outage_of_the_sources_is_not_reported_as_pruning`.
