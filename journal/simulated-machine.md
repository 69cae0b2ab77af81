# Simulating the machine that ships, with checks that can fail

In 0.2.0 the node always ran the epoch manager, and the simulator did so only if a scenario changed members. The node's driver
had a rule for stalled disks that no simulation contained. Four lane invariants and P5 ended at the first handover, and P4
paused for 1 s + 30Δ after each. Most checks had no weakening that was known to make them fail.

## Where the stalled-disk rule lives

| Option | Verdict |
|---|---|
| A copy in the simulator | Not built. The copy would be tested, and not the rule. |
| Inside the epoch manager | Not built. No driver could omit it, but it has nothing to do with epochs. |
| A machine in the core that wraps the manager | Chosen. The three drivers hold that type, so none compiles without it. |

The driver told a pause from a stall by its own turns, which are at most 0.5 s apart. The wrapper sees only inputs, so it asks for a
tick every 0.5 s while a write is unsynced. The first sweep with it found a [false safe-to-stop signal](simulator-findings.md).

## Checks in every epoch

The share checker wrapped the verifier that the driver passes to a job, and later epochs replace that verifier. The wrapper now
comes from the keyring. The lane checkers get each status indexed by lane, and start anew with each epoch. A test replaces the first
honest member, so that indexes and ids differ, and requires eleven checks to fail in the second epoch.

The pause of P4 turned out to be unnecessary. Without it, 4 of 1,200 `reconfigure` seeds failed, all with an accusation of an honest
proposer. Those that were traced had a member that got its share after the handover. That is a fault like a restart, so only such a change
now delays stabilization.

## A weakening for every check

Checks are an enum, and a test maps each to a weakening in a match without a wildcard. It tries up to 16 seeds, so a change of timings
cannot make it vacuous, and it repeats the failing run without the weakening. Seventeen new weakenings needed no seam in the core: they wrap the
verifier, the job cache or the machine, or change what storage returns. Some are naive designs. Others, such as `truncated-blocks`, are
only injected defects, which show that the check is connected and nothing about the protocol.

`control-over-budget` allowed 64 MiB/s on any link, which no small network can reach. It now allows half of the scenario's link. At
3 Mbit/s and n = 16 the first 500 ms alone took 212 kB, more than the link, so the limit is at least 1 MB/s.

## Exemptions that were too wide

A second model compared each changed check with that of 0.2.0, and then mutated the validator. The counts are the seeds that report the defect.

| Check | First exemption | Defect | Before | After |
|---|---|---|---|---|
| `too-few-holders` | Checked only at the first certificate, when most syncs have finished | A report leaves before its sync (`chaos`, n = 7) | 6 of 100 | 20 of 100 |
| | | The availability threshold is one too low | 35 of 100 | 47 of 100 |
| `honest-leader-failed` | One honest accuser excused a term of skips, even with no hostile validator | One accusation is adopted (n = 7, one validator misses finalizations for 2 s) | 0 of 10 | 10 of 10 |
| `honest-leader-failed` | One late message anywhere excused the view | Every validator skips view 20 (n = 31, loss of 0.01%, 0.1% and 1%) | 3, 0 and 0 of 8 | 8, 8 and 3 of 8 |

A vote cannot be the event for every batch, because a voter accepts a tip that only it has reported. So each tip is checked
when an honest validator proposes it or votes without holding it. With f faulty validators every honest message is needed, so one late
message still excuses a view there. `five-views` has no such exemption, and failed in 1 of 50 runs of `split-vote` at 5% loss.

`early-expiry` was off for the whole run once a single validator had started with its clock ahead, and now needs more than f. Half
of a link above 1 Gbit/s was more control traffic than 0.2.0 allowed, so 64 MiB/s remains the upper limit.

## Finding attacks that need a fault

`selective-delivery` knows only the three steps of the broadcast. It sends each to a random subset, often of a size at a threshold, until the
honest validators disagree. It releases the rest in random steps after a restart.

| Runs at n = 4, with the statements of restarted validators kept | Failures |
|---|---|
| Two of the three honest validators restart | 13 of 400 |
| A search of that behavior with random outages, 16 generations | None |
| `hostile-outages` at n = 4 and 7, one behavior a seed | 0 of 1,406 |
| `hostile-outages`, with `selective-delivery` beside half of the behaviors | 5 of about 2,200 |
| The same after the rewrite of flow control, with `stale-statements` | 10 of 3,778 |

The search does not help here. No score rises until the attack works, and long partitions win every generation. Independent draws of few faults are better.
With `local-skip-list`, 73 of 100 seeds of `hostile-outages` fail at n = 7 and 300 views, 10 of them by accusing honest proposers on the stable network.

The search scores only the time after stabilization, or the longest partition would always win. One weighted score would need arbitrary
weights, so one objective ranks, and the best candidate for each other one survives.

## Every message kind

`flood-kinds` has one builder per kind. Its test counts the tags that the decoder accepts, so a new kind fails it until it has a builder. A derived
list of kinds would fail at compile time instead, but would add a dependency to the production types. Bulk kinds use the control channel's rate:
49 peers at the bulk limit exceed any link, which says nothing about the cost of a message.

## What the checks excuse

Liveness is promised only after *stabilization*, which the simulator puts 30Δ after the last fault ends, or at time 0 without faults. The protocol's model
only delays messages, but these faults lose them, so validators need that time to restart and to resend. The adversary's validators stay hostile throughout.

`honest-leader-failed` excuses two kinds of view. Both still count toward `five-views`.

- The view was overtaken: no honest validator voted nullify, every honest holder of its notarization voted finalize, and a later finalization covers its block.
- The view was skipped for a valid reason: its leader's honest accusers and the hostile validators together are more than f. An accusation counts for
  one term, and only if the accused turn was itself allowed to fail.

Under packet loss, a retransmission can delay a message by more than Δ, which suspends the promise for that moment. A validator counts as delayed
if a message from a proposer took longer than Δ, or if it had no quorum of timely senders. `honest-leader-failed`, `honest-proposer-listed` and `hostile-leadership`
leave out a view only if its leader or the accuser was delayed, or if no timely quorum remained.

Preemption can do the same. A machine is *late* if its preemptions would stretch one step of the protocol, with its longest link, beyond Δ. Only the seed
decides that, so a slow validator cannot excuse itself. `honest-leader-failed` and `honest-proposer-listed` leave out a failed turn if its leader or accuser was late
during it, or if no timely quorum remained, and `counters.preempted_turns` counts these. A sweep then repeats the run without preemption, where that excuse does not exist.

A handover to a new epoch is no fault, so P4 applies from that epoch's first view. Only the two views that are in progress when the
first validator leaves the old epoch need not finalize. A member that gets its share after the handover is a fault until then.

A validator that restarts from a backup without `--recover` cannot know which votes it has forgotten, unless a peer's answer tells it. It then
counts toward f, and is exempt from `conflicting-votes` and `honest-blamed`. A validator that knows of its loss is not exempt,
unless it stops again before it has synced that knowledge.

`early-expiry` allows a margin of `clock_skew_ms`. With clock faults, it adds the largest step that block time follows. If more than f validators are hostile
or have started under clocks that are ahead, it also adds the largest such lead. [Clocks](../docs/operate/clocks.md#limits) explains that limit.
