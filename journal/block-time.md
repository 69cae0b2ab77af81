# Block time under wrong clocks

[Block time after an outage](outage-time.md) replaces what this entry says about restarts.

## Problem

Block time was the proposal's timestamp, checked only against the voters' wall clocks. Banks share time sources, so
a quorum's clocks can be wrong together. Five seconds at 8 h ahead made every new id `expired` for 8 h, and five
seconds at a year ahead pruned blocks that were a minute old. Reading the code showed two more faults of the kind.
With clocks behind, block time gained 1 ms a block, so no key left the duplicate window. And an id that one wrong clock
admitted went around its lane with every block until its time came.

The hard case is a restart with all clocks ahead. No validator can tell it from a real outage, after which ids of the new
time must be ordered at once.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Voters accept only the advance that their monotonic clocks witnessed | They witness nothing across a restart. The correction of a clock that was behind also looks like a forward step. And a proposal would need a second timestamp to admit ids ahead of block time. |
| Wait a minute before following a step | It passes a five-second error and fails a two-minute one, and every outage lasts a minute longer. |
| Follow a step once a client sends an id of the new time | One client with the same time source, or one hostile lane, triggers it. |
| Catch up at twice the speed | An outage of three days lags for three more, with billions of keys in the window. |
| Let block time go back, and close the id times that it covered | Payments stop when the true time gets there. Ledgers and the binary search of lookups need increasing timestamps. |
| Advance by one interval per block during a step | Blocks come faster under attack, so block time would run ahead of the truth. |
| **Subtract the step, order the ids of both times, and jump once the step is confirmed** | |

A wall clock that has stepped still ticks at the right rate. So the differences between proposals are the witness, and the
rules need no monotonic clock, no new message and no state in the voter.

Some confirmation is unavoidable. After a real outage, `expired` must eventually be said of the ids in the gap, and it is
final. If the clocks were wrong instead, those are the ids of the true present. The only choice is how long to wait, and
memory sets that: 2^24 keys are 839 blocks at 20,000 transfers a second. The price is old timestamps after an outage.

## Finding early ids

A wiped validator fetches headers and transfers, never proposals, so the state must be certified. Released verifiers fix the
header's 172 bytes, but `lanes_digest` is opaque to them, and its preimage already travels with every stored, archived and
fetched block. Appending the state there changed no layout, and old blocks read as the default state.

For retention, discounting large gaps between timestamps would need a scan, and would still believe a clock that runs fast.
Counting blocks needs neither. It stopped being enough once a network under attack made four blocks per interval: a confirmed
wrong step would then have deleted blocks at a quarter of the period. Requiring four times the blocks would quadruple every disk,
and keeping all blocks for a period after each jump would never prune a network with monthly outages. The state now also holds the
sum of the jumps and the time of the last, and retention subtracts the sum. That costs 64 bytes a block after the first jump.

## Wrong guesses

- A limit on each step is not enough. While a quorum's clocks are ahead, each hostile leader could stamp the limit. That led
  to the budget, and to ignoring timestamps far below the network clock.
- The first list of ranges merged the two nearest when it was full. The blocks between them may be pruned everywhere, and
  no restarted validator could then have completed its window. A range now grows only inside the duplicate window.
- Stopping retention at the first block with an early id looked sufficient. One id from a year ahead would have stopped it for
  a year and filled every disk, so storage keeps just those blocks' files.
- After the loss of its manifest, storage began at the kept segment and spent its 8 deletions per manifest on numbers that were
  already gone. The test's bound on disk use caught it. I first took that for the size of the kept segments.
- Block time stood still during the 32 blocks that set the network clock back. With a 20 s lifetime that exceeded the
  budget, so every correction began a new lag. Three scripted tests failed, and block time now makes up for those blocks.
- Requiring an id of the new time could wait for ever, because a client can take id times from block time. Hence the day.
- A hostile first leader could stamp 1970 and make the true time look like a step. The first block has a lower bound.

## Results

| Four real processes | Before | After |
|---|---|---|
| 8 h ahead for 5 s | 12 of 12 later transfers expired | The first is acknowledged |
| A year ahead for 5 s, with 720 h of retention | 0 of 4 validators serve block 10 | 4 of 4 |

In 120 simulated runs of 7 validators, 3 to 7 clocks stepped twice, by 20 s to a year in either direction, with power losses,
wipes and a hostile validator. No run broke a safety promise. Eight left transfers without an outcome. All eight had a retention
period equal to the lifetime and sent ids that were a lifetime old, for which `pruned` is the only true answer. Each passed
without those ids or without retention, and six also failed with correct clocks.

## Block time that is already ahead

Timestamps cannot go back, so only clients can keep payments going: they date ids by the later of their clock and a verified
header. A validator cannot forge a later header, so asking one suffices, and the worst it can do is leave the local clock in charge.
Asking f + 1 would download 50 chunks at 150 validators. The load generator asks once, and extrapolates at half speed.

## Not solved

Clocks that are ahead at the first block are believed, since genesis holds no time. A creation time in genesis would be
another wall clock, and a network that started a week after its ceremony would begin with a lag. Starting block time at 0 would
date every new network's first hour in 1970. Setting it from the first ordered id would let one hostile lane do the same.
Programs that date ids by their own clock alone therefore still get `expired` while block time is ahead.
