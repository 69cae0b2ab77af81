# Leads about consensus, downloads and links

Models noted these while they tested release 0.5.0. Another model then tried them.

## Real, and fixed

| Lead | Entry |
|---|---|
| A lagging validator waits for dead sources | [Entry](bugs/dead-sources-stop-receipts.md) |
| The backoff of downloads applies to each peer | [Entry](bugs/download-backoff-grows-with-network.md) |
| The rank count overflows | [Entry](bugs/rank-count-overflows.md) |
| Each missing batch scans its lane | [Entry](bugs/ancestor-guesses-rescan-lane.md) |
| Coded batches need more free disks | [Entry](bugs/full-disks-stop-coded-batches.md) |
| A sync within Δ counts as a stall | [Entry](bugs/slow-sync-within-bound-disconnects.md) |
| A hostile target uses its requester's share of a relay | [Entry](bugs/hostile-target-delays-other-tunnels.md) |
| A record aims dialers at another validator | [Entry](bugs/record-aims-dialers-at-validator.md) |
| Tag candidates have no limit without blocks | [Fixed earlier](bugs/feigned-restarts-leak-tag-positions.md), by their expiry |
| Members beyond 256 clients get no slot | Fixed earlier: 1,024 slots hold 256 listed clients and 640 members |

## Real, and open

| Lead | Result |
|---|---|
| A trickling link gets no relay | [Entry](bugs/trickling-link-gets-no-relay.md) |
| A very slow disk beside hostile leaders | [Entry](bugs/slow-needed-disk-long-stall.md) |
| An invalid share beyond the budget is not attributed | Each invented subject needs its own hash to the curve, so a signer can always send more than a validator checks. Without the budget, such checks would fill the 32 late rounds, and displace those of real subjects. A build without it had the same CPU time under `flood-votes`, but only because those votes are dropped unchecked, so it showed nothing. The budget stays. |
| A leader's vote waits behind its proposal | By reading, sending the vote first would pass the check and gain nothing: no quorum forms before the proposal has arrived. The upload itself exceeds Δ, and a smaller proposal needs another protocol. Nothing was built. |

## Refuted, or not reproduced

| Lead | Result |
|---|---|
| A leader discards a lane order without being listed | Refuted. Every nullified turn fails since the list is agreed, and the quorum - f validators whose votes revealed the seed accuse it. `leader_that_discards_its_block_after_learning_the_seed_is_listed` shows that. |
| Previews delay the inclusion check beyond 3.4Δ | Not reproduced. Nine simulations of `skew-confirmations` at 150 validators, on links of 0.85Δ and 0.92Δ, had no violation. Two of them had an inclusion age of only 2.6Δ, so that attack is not sharp at this size. By calculation, links of constant delay d need 3d + 0.4Δ, which the bound covers. Delays that swing between 0 and over 0.75Δ could cause one refusal between two finalizations. |
| Two overloaded simulations failed an unnamed check | Not reproduced. Two simulations of 150 validators with the earlier coding rule, that budget and transfers of ten times the size failed no check. One was overloaded, with a p99 of 17 s and one slow worker for each validator, in place of the original's patch for CPU costs. The original check remains unknown. |
| A validator beyond the retention period waits for 16 refusals | By calculation, their backoff adds 2.3 s with four validators, and less in larger networks. It stays, because a jump skips the check that the next block extends the log. |
| A joiner is not whole beside a member that stalls downloads | By reading, that is the rule: old blocks count as pruned only once every peer has refused them. The validator is in service once a quorum lacks them. |

Relays with 150 validators were not run.
