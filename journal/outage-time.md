# Block time after an outage

## Problem

[The rules for wrong clocks](block-time.md) treated an outage as an unconfirmed clock step. After a stop of 19 minutes, a payment made at
05:17:14 had a receipt of 04:58:32, and the lag could last a day. Every upgrade is such a stop, and ledgers take value dates from that time.

## What cannot be had

Three properties exclude each other when all validators start under clocks that are ahead:

1. The first block after an outage has the time on the clocks.
2. A header that is later than an id's range proves that no later block orders that id.
3. Ids of the true time are ordered once the clocks are corrected.

That start is an outage to every validator, so by 1 its first header is ahead, and by 2 it closes the ids of the true present. Every released
client relies on 2 before it pays a reference again under a new id, so giving it up pays twice. Outages are ordinary, and a quorum of banks that start under
the same wrong clock is not. So 3 goes, for that case alone: clients date ids by the later of their clock and a verified header. The same
argument covers wrong clocks at the first block. A time in genesis would not help, because a network may start long after its ceremony.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| Block time is the proposal's timestamp again | Five seconds of a shared time source that is a year ahead would misdate receipts for two years. Running validators can tell that from an outage. |
| The same, but each validator ignores steps of its own clock for an hour | This was my first choice, because it seemed to delete the confirmation rules and the early ranges. It deletes neither: a finalized proposal of 0.2.0 must still yield the header that some validators have signed, and its early ids can stay unexpired for a year. And a network that started under clocks that were behind would refuse true ids for that hour. |
| A true time in the header, and a lagging expiry clock beside it | Breaks property 2. |
| Let block time go back after a correction | Breaks property 2, and every search by time. |
| The leader flags its proposal as the end of an outage | Voters must refuse a missing flag, but one whose sequencer is behind cannot tell whether it is due. |
| **Each proposal carries the time that the leader's monotonic clock has witnessed, and block time is at least that** | |

The chosen rule adds one step to the sequencer, and a proposal of version 2 is one whose witnessed time is 0. So there is one set of rules, and a
lagging network of 0.2.0 needs no migration. It costs 8 bytes a proposal.

## Details that were not obvious

- Voters need a lower bound too. Otherwise a hostile first leader, one time in three, stamps the old time on a block of new payments. The price is that
  blocks stop while more than f clocks, but fewer than a quorum, are over 30 s behind.
- Validators that saw a correct step and validators that started after it refuse each other's proposals. Split evenly, they would stall for ever, so
  after 30 s without a block the former give way. That also lets operators confirm a step by restarting f + 1 validators.
- Raising the witnessed time to each block's timestamp would let hostile leaders add 30 s a block during a wrong step. It is raised only while block time is near the wall clock.
- The witness is part of the log's state, because a new epoch would otherwise believe the wall clock as a start does.
- Linux stops `CLOCK_MONOTONIC` during a suspend, which would make that outage a step. The node reads `CLOCK_BOOTTIME`. This was not tested on a suspended
  machine, and a hypervisor that hides a pause from both clocks still causes a step.
- The simulator's log checker forgot transfers by block time, so a jump of months made it report a correct receipt as `wrong-answer`. It now uses the earlier of block time and the true time.

## Results

Four real processes ran under a shifted wall clock, were killed, and started again with this version. Both released `verify` commands accepted each new receipt.

| The earlier network | Error of the first new receipt |
|---|---|
| 0.2.0, lagging by 1,140 s after an outage, with an early id | Under 1 s. The early id kept its receipt. |
| 0.2.0, during an unconfirmed wrong step of a day | Under 1 s. The early id kept its receipt. |
| 0.1.0, down for 1,140 s | Under 1 s |
| Either release, 8 h ahead at its first block | 8 h. An id of block time was ordered. |

600 simulated runs of `clock-step` and `chaos`, with 4 to 10 validators, broke no promise.

## The clock state stays in `lane_indexes`

A field of its own was considered and left. Released observers and `morrow submit` hash the `lane_indexes` of a streamed block and compare the result with
`lanes_digest`, and the 172 bytes of the header are fixed. So the wire, the archives and the stored blocks must keep one list. Only `ClockState` knows its layout.

## Rules

Block time must follow an outage, so that receipts are right. It must ignore a wrong step, which would expire every pending id.
A running validator tells them apart by its monotonic clock, which does not step.

**A validator** keeps a *witnessed time*. This is its wall clock, until forward steps add up to more than the *step budget*: half of `transfer_lifetime_ms`, and at least 30 s. So a wrong step leaves new ids half their lifetime.
Beyond the budget, it counts monotonically from its start, or from the latest block time within 30 s of its wall clock if that is later. So a single corrected clock counts at once.
The budget is renewed when the operator confirms the time, or when block time shows that a quorum has.

**A leader** proposes its wall clock and its witnessed time, without steps that leave them over 4 s behind block time.

**A voter** checks both:

| The proposal's | Must be | So that a leader cannot |
|---|---|---|
| Wall clock | From the proposed witnessed time to `clock_skew_ms` past the voter's clock | Advance the network clock |
| Witnessed time | At most 30 s behind the voter's, apart from a step that block time has yet to follow | Backdate a block |
| | At most 30 s ahead of the voter's | Present a step as an outage |
| | At most a day after the last block or a confirmed time | Impose a wrong date |

With slow blocks, 2 block intervals + 3 delay bounds + `clock_skew_ms` replace the 30 s, if longer. Times up to the last block's do not move block time, so a voter with such a time accepts them all.

Validators whose witnessed times differ would block each other, so a voter that refuses a time asks its peers for theirs. It accepts an earlier time that f + 1 report, and a later one only once block time is over 30 s behind its own, or if it started with a clock behind block time and no block has agreed with its clock since.
After five failed views, committee members ask too, and first propose that earlier time.

**The sequencer** uses only finalized proposals, each under the rules of its own version, so all validators agree:

1. The network clock rises to the proposal's wall clock.
2. Block time rises to its witnessed time, and always by at least 1 ms.
3. While block time is ahead, it advances half as far as the network clock, steps excluded, so that the two meet.
4. After 32 consecutive proposals over 30 s behind it, the network clock falls to the highest of them. Hostile leaders achieve that with probability 3^-32.

A block orders ids created from `transfer_lifetime_ms` before block time to 30 s after the later of block time and the network clock. Admission uses the validator's own clock for the network clock.
If a block then finds an id too early, the client gets `busy`, and admission uses the network clock for a minute.

### Early ids

An *early id* was created over 30 s after its block's time. It must stay in the duplicate window until it expires, which takes a year if the clocks were a year ahead.
So each block lists up to 32 ranges of heights that hold unexpired early ids. Restarts load those blocks, lookups search them, and retention keeps them.
With all 32 in use, the last range keeps growing, so no later block is deleted until one expires. The ranges and the sequencer's clock state follow the lanes in `lane_indexes`, which the header certifies.

Two limits bound the memory:

- At most 2^24 early ids are unexpired, about 350 MiB by calculation. At 20,000/s that takes 14 minutes. Further ones wait until the clocks are corrected or confirmed.
- If block time stops, blocks order nothing once the window holds 1,000 ids per millisecond of an id's range.

### Ids while block time is ahead

| Source of the id | Result |
|---|---|
| `morrow submit`, `morrow gateway` | Ordered |
| `Client::generate_id`, or `Client.generate_id` in Python | Ordered. If an old block makes an id `expired`, the next uses a later block. |
| `morrow bench load`, or Python's `sign_transfer` without `transfer_id` | Ordered if signed after the first `expired` |
| `generate_transfer_id()` or a UUID library | `expired`. It is never ordered, so paying under a new id is safe. |

The *network clock* is the highest recent wall clock in a finalized proposal. A confirmation covers earlier steps, and a jump into the following day.
