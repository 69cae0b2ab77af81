# Catch-up among silent and hostile peers

## The problem

On 150 machines under attack, a validator caught up at 3 times the live rate. At 20,000 transfers/s a block has 3.4 MB, so a
1 Gbit/s link allows 36 times. With 13 validators of which 3 were silent, a restart stopped receipts for 6 s, and the validator
logged its own old height as the network's.

Bandwidth and hashing were not the cause. The simulator gave 4.6 to 7.4 times at 150 validators with nearly empty blocks.

1. **Peers that were never asked looked fastest.** Their response time was zero, so that each would be tried. With 149 peers, a third
   of the first several hundred requests went to hostile ones. A peer that had sent nothing also counted as active for 2.5 s after a start.
2. **One request held up all 16.** Blocks are applied in order, and an unanswered request cost 10Δ, the next 20Δ, the next 30Δ.
3. **The target went stale.** Durability certificates came only in answer to a heartbeat, which a validator sent when no block had become
   durable for a while. A validator that was fetching had that progress, so it ran up to an old target and waited there.

## Options

| Option | Result |
|---|---|
| A shorter timeout | Not built. On a slow link it discards partial blocks for ever. |
| Ask f + 1 peers for each block | Not built. It multiplies the traffic by 50. |
| Take the chunks of one block from different peers | Not built. A wrong root would no longer name a sender, unless each chunk had a Merkle proof. |
| Rank peers by delivered chunks, hedge overdue requests, and poll for the target | Chosen |

An unknown peer counts as twice as slow as the median, so it is tried only when the known ones are busy. An overdue request stays open,
so a hedge that was too early costs bandwidth and never progress. Until the first chunk has arrived, only the block that is needed next
is hedged. The cost is up to two partial copies of each block in memory, and five of that one. [fresh-height.md](fresh-height.md) has the poll.

## Figures

`morrow sim run`, with one validator crashed for 40 s and f - 1 hostile. The time is from its restart until it has the highest durable
block, for seeds 1 to 3. The three changes were measured only together.

| Scenario | Before, s | After, s |
|---|---|---|
| 150 validators, `flood`, 4 transfers/s | 8.67, 6.24, 11.02 | 0.24, 0.17, 0.17 |
| 150 validators, `silent`, 4 transfers/s | 2.75, 2.75, 2.77 | 0.02, 0.02, 0.02 |
| 10 validators, `flood`, 3.4 MB blocks | 4.02, 4.12, 3.87 | 0.75, 0.82, 0.75 |

The 0.02 s looked like a mistake, but peers at the same site are 1 ms away, and they are the first to be heard.

The simulator does not limit a receiver's bandwidth, so the last row is above what 1 Gbit/s can carry. Large blocks with 150 validators
do not fit its memory. That case has not been measured again on machines.
