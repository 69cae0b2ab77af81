# The fault harness

## Problem

The simulator runs the real state machine, but not the driver: sockets, threads, files and fsync. Its checkers
also use the validator's types, so one misunderstanding could sit in both. We needed a check of real processes,
written from the promises and the public interfaces without reading the validator's source.

## Decisions

**Python over the command line.** A Rust checker would have reused the types that it has to doubt. A gRPC client
in Python would have been more independent, but cannot sign 20,000 transfers/s. The cost of the choice is that
`bench load` and `follow` are trusted to print what they verified. The checker repeats what it can from their
output: gaps, id ranges and uniqueness.

**One reference log, and digests of the others.** `follow --json` prints about 260 bytes per transfer, so 16 logs
of 1.2 million are 5 GB. The harness parses one log and keeps a SHA-256 per block of the rest, computed on each
validator's own machine: 110 logs of 3.5 million transfers would be 65 GB through one client's link. Each log is read
with `--node`: with `--directory`, `follow` fails over, and a validator with a hole would look whole.

**One observer with one clock.** Validators' logs cannot time a recovery while their clocks are being moved, and
block timestamps come from those clocks. The client machine polls every validator five times a second instead.
That also keeps an offender that a later wipe would erase.

**Progress means a block above everything finalized before the quorum returned.** A restarted validator's durable
height rises as it learns old blocks, which would otherwise count as a resumption. The 5 s limit applies to every
gap with a quorum available, not only the first.

**The probe trusts one validator.** The client believes `expired` only from f + 1, which would hide exactly the
bug that matters: one wiped validator answering before its history is back.

**A missing file is an error.** Records are gathered from several machines, and a check over whatever files happen
to be there passes when a copy fails.

**Two stall limits, fixed before the first run.** Dedicated machines get the promised 5 s. The shared machine and
CI get 20 s.

**The history is checked in shards, by the last digit of the sender.** Every rule concerns one sender, and the
single-process check took minutes for 7 million transfers. Eight workers take 38 to 42 s, and reading the reference
log 13 to 20 s. Shards by id would be more even under Zipf senders, but `forged` needs all of a sender's results.

**Each machine records its own faults.** Copying times from the fault scheduler into the record by hand made a run
hard to repeat. A fault is now one line per validator, timed by that machine's uptime, which clock jumps leave alone.

**`--audit` is a separate flag.** The Python client verifies about 15,000 transfers a second and needs packages, so
it runs on the small local records only. It removes the need to trust `follow` for signatures and proofs.

**Retention runs under libfaketime.** The shortest period is an hour. Making the first blocks three hours in the past
tests the shipped configuration in 90 s, where a test-only setting would not.

**The five-view check reads the log's views.** A block in the log may have been finalized by a descendant, so the gap
between blocks is a lower bound on the views between finalizations. The simulator checks the exact bound.

## Does it catch anything?

The unit tests plant one defect each. We also planted three in a real record of 30,066 transfers, and renumbered
the log so that no gap gave them away:

| Planted | Reported |
|---|---|
| One transfer removed | 1 `lost`, 140 `moved` |
| One transfer repeated | 1 `duplicate`, 1 `moved` |
| Two transfers swapped | 2 `moved` |

No run found a wrong answer. We expected one from faults during recovery, and ran 40 faults 0.3 s apart at 4 and
at 7 validators: crash loops, interrupted wipes, flipped bits and rollbacks. Both runs acknowledged 450,000
transfers with no violation, and blocks resumed within 0.9 s.

## What the runs found

| Finding | Run | Outcome |
|---|---|---|
| Congestion collapse when the link is the bottleneck | 4 validators with 20 Mbit/s and 4 KiB memos, at b51b5ea. From 500/s there was no receipt for 6 minutes, 6,949 transfers were ordered in all, and the longest gap was 74 s. | At c4639aa, 330/s are ordered under 20 times the load. Gaps of up to 29 s remain. |
| A validator said it was ready 31 durable blocks behind | The same record, by the new `false-ready` rule | One sample at c4639aa, 2 blocks behind |
| A wiped validator in a pruned network says `catching up`, not `pruned`, for a pruned transfer | `retention` | Open |
| Catch-up at 4 to 6 times the live rate | 9 of 150 wiped at once, with 40 attackers and 2 cores each. The height stood still for up to 4 s at a time. | Open. One wiped validator of 7 reaches 24 to 33 times. |

None was a wrong answer. We capped the bandwidth only as a cheap way to reach 20 times the sustainable load, and
expected the same behavior as under a CPU limit. Every earlier overload had run on loopback. At 100 Mbit/s, 30 s of
24,000/s at b51b5ea caused no stall, so a milder cap would have hidden it.

## What went wrong

- **A backup did not survive the power cut.** In the run with 150 validators the copy was not synced, so the nine
  "restored" validators started from height 0. They recovered, but after the samples had ended. The copy is now
  synced, and the load runs 30 s longer.
- **The bandwidth cap ended 12 s before the overload did** in the second run. Memory then rose to 442 MiB, so the
  figures in the docs use only the samples before that. The growth check fails either way.
- **The one-hour run lasted 28 minutes.** Other work exhausted the machine's memory, and every process stalled for
  up to 8 minutes at a time, longer than the transfer lifetime. That made an unplanned test: the four logs stayed
  identical, 3.36 million receipts matched them, and none of 609,106 `expired` answers was false.
- **That record also showed 34,088 `forged` transfers.** We had interrupted `bench load`, so its history was
  incomplete. The count is 1.0% of the log, and the run retried 1%, which suggests that it writes retried
  transfers last. Let the load end by itself.
- **The growth check failed on one validator of four**: median 179 MiB, then 202 MiB, against a limit of 10%. The
  three-minute medians of all four swing between 164 and 274 MiB with no trend, so 7-minute thirds are probably too
  short. We left the limit alone.
- **Descriptors looked like a leak**: the minimum rose from 33 to 35, one per 256 MiB segment. It is the readers'
  cache of at most 32 files.
- **A paused validator died without a message.** The shell that had started the harness in the background exited
  during the pause, and the stopped process died. A stopped `sleep` dies of SIGHUP in the same way. The harness
  waited for a recovery and never printed the exit code, so it now checks for exits after each fault.
- **Saturating a validator is hard.** Four validators sharing one core carried 4,000 transfers/s of 4 KiB with a
  p99 of 1.3 s. Ten on one core saturate below 2,000. The generator was then the limit, on a busy machine: 13,500/s
  of the scheduled 40,000. Limiting the bandwidth between separate machines is easier.
- **Memory under that overload was bounded but not flat.** It went from 130 MiB to between 300 and 358 MiB on
  eight validators and came back within a minute. The cause is not known. The 256 MiB limit on held batches fits.
- **The record of the rejoin on separate machines was lost.** A restart script did not wait for the old process to
  release its port, so one validator never started. Collection waited for it, and the copy of the samples failed
  afterwards. Only validator logs survived. Check that every validator is up before the load starts, and that a
  copy succeeded before releasing the machines.

## The repeated check

On the final code every phase passed: 13 validators with attackers and faults, the wiped validator, both overloads, the
one-machine cases and 150 validators. One figure got worse. Nine of 150 validators, wiped at once on 2 cores among 40 attackers,
fetched 53,000 to 67,000 transfers a second, about 3 times the load, where the first check had 4 to 6 times. Their catch-up now ran
into the partition that followed, so the two figures are not comparable, but neither is near 10. The cause was not isolated. Between
the runs, parallel history downloads went from 6 to 12, and answers became subject to probes (`congestion.md`).

## Attackers, changes of epoch and gateways in one run

Each of these had tests of its own, and no run had them together. The case `combined` has ten validators, of which two attack, two
changes of epoch with a kill of all validators near each handover, six other faults, and two gateways and an observer that are killed at random.
The log shows no reference, so the hub encodes each reference in its amount. A double payment is then visible whatever ids the gateways chose.

- **The checker was wrong first.** It reported 68,719,476,693 views for a handover block, whose header has the next epoch's base view.
  That one gap is now skipped, and the next block's is counted from the base.
- **A backlog outlived an outage.** After 8 s without honest validators, blocks resumed in 4 s, but a client's backlog drained at
  under 30 transfers a second, and 1,967 of 4,500 expired. The likely cause is that the client had sent them to an attacker, which alone had answered.
  That build lacked two later changes that move a backlog off such a validator. With them, the same seed passes, as do two
  outages of 10 s with `withhold-batches`. The machine was also less loaded then, so the comparison is not clean.
- **A load average of 400 breaks the five-view bound** with no attacker, because Δ no longer holds. Three cases each had one block of six views.
  None had a wrong answer, and all passed at a load average of 40 to 90.
- **The rolling wipe found a collapse of catch-up**; see `stale-block-requests.md`.

The test of the largest block accepted anything from 64 to 144 MiB, because batch sizes depended on the machine's speed. With Δ = 2 s
the lanes filled their memory, but the short interval then cut the block after 5 s, at 58 MiB on one core. With Δ = 10 s the block has
128 to 132 MiB. That showed another cost: a source drops a request once its peer exceeds 32 MiB/s, and the requester waits a multiple of Δ, so the
download did not finish in 120 s. The test limits its sources to 24 MiB/s.
