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
of 1.2 million are 5 GB. The harness parses one log and keeps a SHA-256 per block of the rest. Each log is read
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
CI get 20 s. The longest gap measured on either was 2.1 s.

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

## What went wrong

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
  of the scheduled 40,000. Limiting the bandwidth between separate machines is the better way, and was not run.
- **Memory under that overload was bounded but not flat.** It went from 130 MiB to between 300 and 358 MiB on
  eight validators and came back within a minute. The cause is not known. The 256 MiB limit on held batches fits.
- **The record of the rejoin on separate machines was lost.** A restart script did not wait for the old process to
  release its port, so one validator never started. Collection waited for it, and the copy of the samples failed
  afterwards. Only validator logs survived. Check that every validator is up before the load starts, and that a
  copy succeeded before releasing the machines.
