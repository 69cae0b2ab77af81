# A rolling wipe destroyed every handover but the latest

**Found by** a model that checked recorded histories against the promises of release 0.3.0.

**Symptom.** After two changes and a wipe of each validator, each archive had one of the two handovers.

**Cause.** Peers could ask only for the latest handover, and neither "whole" nor `/safez` looked at the others.

**Fix.** Health claims list the synced handovers. A member asks each peer that claims one it lacks, with `GetEarlierHandover`, and verifies the answer against the group key.
It is not whole while f + 1 peers claim one that it lacks, and plain `/safez` needs f + 1 peers that claim all of its own.
The epoch log is no longer ascending, so each reader selects by epoch. Otherwise a restart would have returned to the epoch that was fetched last.

| Option | Why not |
|---|---|
| Not whole until every peer has refused | Where a handover is already lost, one silent peer would keep every validator from being whole after the upgrade. |
| Ask one peer at a time | Liars would delay it. Asking all costs one duplicate answer from each peer. |

**Cost.** A peer sends one handover per heartbeat period. Release 0.3.0 takes the last record of the epoch log as the latest, so it must not run on a directory that has fetched an earlier one.

**Test.** Morrow `wiped_validator_fetches_earlier_handovers_and_restarts_in_the_latest_epoch`.
