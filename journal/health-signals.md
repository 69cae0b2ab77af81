# Health signals

## The problem

Ready, healthy, voting and whole were read from protocol states, not measured. Each of these was reproduced on commit
6cbc05c, by running the tests in `crates/morrow/tests/node/signals/` against its binary:

| Event | What the validator reported |
|---|---|
| Start on an empty disk | Voting, with no missing block, at height 0 of 28. The manual's gate for wiping the next validator was open. |
| Every sync blocks | Ready and voting without end. SIGTERM did nothing, also during start-up. |
| SIGCONT after a pause | Ready at height 3, over 100 blocks behind |
| Reads block | Ready and healthy |
| A second process has its key | `morrow_twin` 0 |

A blocked sync went unnoticed because a block becomes durable through the stored votes of others. The validator applied
each certificate, so its latest block was always recent, and it queued each block for a disk that never took it.

## Measure at the machine's boundary

The driver sees every write, sync and vote pass, so it measures them (`activity.rs`), and `signals.rs` derives each signal
once for HTTP, gRPC, metrics and logs. Ages are computed when a signal is read. Otherwise a snapshot from before a pause
would answer the first request after it.

The disk is judged by the age of the oldest unsynced write. The duration of the running sync would miss a disk whose syncs
all return but that falls further behind. That age counts at most 1 s for a gap between turns, so that a pause of the process
is not blamed on the disk.

## What to do about a stalled disk

| Option | Verdict |
|---|---|
| Only report it | Memory grows by 6 MiB/s at 20,000 transfers/s. |
| Block the consensus thread on a bounded queue | Not built. Nothing could then refuse clients or publish the reason. |
| Exit | Not built. A storage failover of 30 s would need an operator, and one that hits many validators would stop the network. |
| Refuse batches and blocks in the core | Not built. Every component would need the rule, and a leader that still sends heartbeats is waited for. |
| Drop peer messages in both directions, and refuse submissions | Chosen. It looks like a partition, from which the protocol already recovers. |

Four validators on one shared 32-core machine, `bench load --rate 20000 --duration 70`, with all syncs of one validator blocked
for 60 s by `disk_shim.c`. These are single runs, and the new binary was a dev build, so the latencies compare only roughly.

| | 6cbc05c | Chosen |
|---|---|---|
| Resident MiB after 0, 10, 30 and 60 s | 67, 122, 250, 446 | 69, 106, 106, 108 |
| Ready and voting become false after | never | about 5 s |
| Safe to stop again after the disk returns | no such signal | 3.0 s |
| Acknowledged | 1,400,000 of 1,400,000 | the same |
| Latency p50 and p99 | 0.58 s, 1.61 s | 0.88 s, 1.90 s |

With all four disks blocked for 60 s at 2,000 transfers/s, the signal returned 0.9 s after the disks. The clients, whose timeout is also
60 s, had 135,136 of 140,000 transfers acknowledged. On ten healthy validators at that rate, no signal was false in 301 samples of one of them.

## One signal for maintenance

| Option | Verdict |
|---|---|
| The validator's own ready, voting and whole | Says nothing about a third validator that is down. |
| Plus a count of connected peers | A wiped, paused or stalled peer is connected. |
| Plus a count of voting peers | A wiped peer votes long before it holds the history. |
| Plus each peer's claim to be whole | Chosen, together with its votes. |

A validator can be killed, wiped and connected again well before its last claim expires. So a claim and a vote count only
if they arrived on the current connection. The threshold is a quorum plus one rather than all validators, because among 150
banks one is nearly always down, and a signal that is never true would be ignored.

## Logs

`tracing-appender` moves the writes to a thread and drops what does not fit. That alone does not let the process exit: its
guard prints to standard output when the queue is full, and the final error and a panic message go to standard error directly.
Under journald all of these are one blocked socket. A timer therefore ends the process 3 s after the validator has stopped.
Only validators use the queue, since a client command should lose no line.

## Alerts

`morrow_offenders > 0` was one alert that never resolved, so a second offender raised nothing. An alert on the increase of a
counter would miss the first offense of each kind, whose series starts at 1. One series per validator and offense has neither fault.

## The exact conditions

*Recent* means within 2 block intervals plus 30 delay bounds, which is 5 s by default. A validator adds 10 times the excess of its [delay estimate](../docs/internals/protocol.md#the-timeout-unit) over that bound. A fault that closes no connection can
take that long to show. A quorum must also have answered a query of the last 50 delay bounds, or 5 s if that is longer, so a validator whose messages take longer is not ready.

Its votes must also be *timely*: for most recent proposals of other validators, its vote arrived within the view timeout of the certificate. A wrong clock or a slow disk fails
that test after four such proposals, or those of 4 s if they are more. Validators tell each other whose votes are timely. `morrow_validators_in_service` is the highest k for which some validators in service
each exchange timely votes with k of them, including themselves. One broken link therefore lowers it by one, even while a [relay](../docs/internals/architecture.md#broken-links) replaces it, because that relay might be the next to stop.
