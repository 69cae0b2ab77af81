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
