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

The simulator did not yet limit a receiver's bandwidth, so the last row is above what 1 Gbit/s can carry.

## Silent peers held every attempt

The next block had at most five attempts, and each timeout made the following one longer, up to 16 s, so that a slow link could finish a chunk. An honest peer that
lacks the block refuses at once and frees its attempt, and a silent one keeps it. The attempts therefore end up with silent peers, however few those are.

| Option | Verdict |
|---|---|
| Time out four of the five after 10Δ | On a slow link, that requests 4 MiB a second and discards it. Not built. |
| Lengthen timeouts only after a late chunk has shown a slow link | A hostile peer can send a late chunk, and nobody verifies it. Not built. |
| Keep one attempt for peers that have answered before | A hostile peer refuses once, and is then silent. Not built. |
| **Leave the requests open, and ask one more peer once all have been open for 10Δ** | Chosen. A slow link loses no partial block, and gets at most one more chunk per twice its median response time. |

The limit of five now applies to the attempts that hold chunks, which is what it was for.

## A full link

150 machines measured 9.9 times the live rate: 4.5 s for about 150 MB, including the start of the process. The slowest of those machines receive 45 MB/s, at which the bytes alone take 3.4 s.
With 1 Gbit/s, the simulator needed 1.3 s and fetched 178 chunks for 173, so I first saw nothing to gain. With 500 Mbit/s it fetched 233 for 189, and its trace showed two losses.

- On a full link, a request waits behind up to 15 others, and an answer from a distant site often takes twice the median. Each hedge then added to the queue that had caused it.
- The 16 downloads included finished blocks. One silent peer emptied the link for 0.6 s, because the hedge delay still had the median of the full link.

The runs have 13 validators, of which 3 run `withhold-batches`, 3.4 MB/s of load and `ingress_mbit_s = 500`. One validator is down for 40 s. Each cell is the seconds until it is within
one block of the network, and the chunks sent to it. About 185 are needed.

| Rule | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 3.93, 200 | 2.81, 209 | 2.84, 203 | 2.74, 196 | 2.84, 209 |
| Finished blocks wait in a reorder buffer | 4.61, 223 | 2.51, 191 | 2.62, 197 | 2.50, 188 | 2.85, 206 |
| The buffer, and only the next block is hedged | 3.89, 200 | 2.58, 196 | 2.62, 194 | 2.57, 191 | 2.79, 205 |
| **The buffer, and other blocks are hedged at four times the median** | 3.94, 201 | 2.46, 191 | 2.58, 189 | 2.52, 189 | 2.75, 202 |

The gain is 0 to 12%. The buffer alone made seed 1 worse, with 23 more duplicates.

## Behind near the full data budget

Peers send a validator the live batches whether or not it can use them. With 10 validators at 43 MB/s of transfers, those take about 61 MB/s, which is nearly the default budget.
One validator was partitioned from 3 to 8 s. One run each:

| Its link | Caught up at, at commits 809d822 and f3382f0 |
|---|---|
| 1,000 Mbit/s, twice the budget | 16 s and 16 s |
| 850 Mbit/s | 22 s and 20 s |
| 650 Mbit/s | Not run before. After: never, and 21 s behind at 32 s. |

That is arithmetic: the last link has 20 MB/s left for blocks that grow by 43 MB/s. No rule at the receiver can change it. Senders could leave out a peer that says that it is behind. I did not build that. It needs a
broadcast with exceptions in the transport and one more mode. When the peer rejoins, it must again download the blocks in flight beside the live traffic, so I expect it to oscillate. The budget assumes
links of twice its rate, and the remedy for slower ones is a lower budget.

## The exact rules

| Case | Rule |
|---|---|
| A gap longer than the duplicate window | The next block must extend the validator's log. It then jumps to 32 blocks below the target, fetches the window downward, resumes work, and fills in history in the background. Each older block must have the digest that its successor names. |
| 16 failed downloads of the next block | It jumps too, or to a higher block that f + 1 refusing peers have stored. |
| Finalized blocks that are not durable | It sequences them itself, and fetches missing proposals as hash chains. |
| A slow or hostile source | Each attempt takes a block from one peer, so a wrong block names its sender. Quick peers are asked first, and a late request is hedged with up to five. A request to an inactive peer is late at once, and does not count among them. |
| A link that cannot also carry the live data | After 10Δ to 30Δ of downloads, it asks its peers to *pause* live batches and forwarded shards. A pause ends after 20Δ without a renewal. |

A certificate does not show that its height is the latest. Each validator therefore polls its peers every two heartbeat periods, and every 5Δ while it is behind. It is
*caught up* only once it has synced the finalized heights that a quorum gave in answer to a recent query of this run, and only while a quorum has answered a query of the last five heartbeat periods.
Validators that have lost state do not count, and a pause or
a stall voids earlier answers. It is *whole* if it has also synced every retained block. A peer that refuses a block names the highest lower one that it holds, which is fetched next, so gaps in its store hide nothing.
Blocks that a quorum lacks and no reachable peer supplies are *unavailable*: they stay missing, and
lookups in their range answer `pruned`. Once all peers of the current epoch lack them and f + 1 of those are whole, they are *pruned* and no longer count as missing.
