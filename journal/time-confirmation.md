# Operators confirm large jumps of block time

## Problem

Two faults of 0.4.0, each on four real processes:

- Five seconds under clocks a year ahead left receipts 365 days ahead, for two years by the half-speed rule.
- After a pause of all machines that the guests did not count, a receipt was 600 s early while `/readyz` succeeded. A day would have ended that lag, and would also have made any wrong step permanent.

## What no protocol can do

Each pair gives every validator the same disks, clock readings and messages, so it gets the same header.

| One run | The other | Decision |
|---|---|---|
| An outage of length T | A start under clocks T ahead | Up to a day, believe the clocks, since restarts must be unattended. Beyond it, stop and ask. |
| A hidden pause of T, then a correction | A wrong step of T | Up to 150 s, follow, since time services make such corrections. Beyond it, continue with the earlier time, which can be made up for, and ask. |
| Correct clocks | Wall and monotonic clocks that run equally fast | Assume the first. |

Lower thresholds would only trade wrong headers in one column for halts or wrong headers in the other. An attested time source moves the trust to that source.
So a quorum that starts up to a day ahead, or steps up to 150 s, is now a stated assumption. After the correction the log and `MorrowBlockTimeAhead` name it.

The day is a choice, and three ways to shorten it were weighed again. [The setting was built later](bugs/restart-confirms-wrong-step.md), and a start no longer believes a recorded step.

| Option | Why not |
|---|---|
| A lower default | Until the first block, `known_issue_start_of_a_quorum_under_clocks_ahead_expires_no_id_of_the_true_time` has the inputs of a real outage of an hour, which must end unattended. |
| A setting of each validator | It leaves the default as it is, and n - quorum + 1 members with a low value would stop every other's unattended restart. As a parameter of the network, it needs a new protocol version. |
| The kernel's boot id and uptime, which measure an outage without a reboot | The usual cause of a wrong clock at a start is a reboot. |

### A hidden pause

A hypervisor pauses a quorum for a time T, and no clock of the guests counts it. Receipts are then T early, in two phases.

1. **Until the clocks are corrected,** every validator reads the same clocks and messages as in a run without a pause. A client's id does show the true time, but
   anyone can sign an id of any time, and the at most f validators that were not paused may be lying. A protocol that makes blocks in the run without a pause therefore misdates these.
2. **After the correction,** the run equals one in which a shared time source steps ahead by T in error. The same header is issued in both, or none:

| Rule | After a pause | After a wrong step |
|---|---|---|
| Follow the clocks | Right | Receipts are wrong for 2T, and every pending id expires. Nothing can undo it. |
| Make no block until a confirmation | No payment until a quorum's operators act | The same, so one time source can stop the network |
| **Keep the earlier time, fail `/readyz`, and ask** | Receipts are early until they act | Right, and payments continue |

So a halt would avoid the second phase, but not the first, and it would break the promise that payments continue during a wrong step. An early date loses and repeats no payment.
A virtual machine's hardware clock usually does count a pause. It follows the host's wall clock, though, so it steps with the same time source, and the two runs stay equal. It could not be tried, because the test machine has no such device.
`known_issue_block_time_is_right_after_a_pause_that_no_clock_counts` shows the second phase.

## Options (reasoned; only the last was built)

| Option | Why not |
|---|---|
| One rule: block time is the leader's wall clock, and a jump over a day needs confirmation | It deletes the witness and dates a paused network correctly. But five seconds of a shared time source that is 8 h ahead would again misdate receipts for 16 h. |
| After a long outage, continue with the old time until the confirmation | Every receipt would be days early after a real outage. |
| A flag of `validator` | It needs a restart of 101 validators to end a lag, and stays in unit files. |
| A witness with one offset instead of four | A single clock that is corrected by 160 s, just over the budget, could never vote again. |
| **A command that names the present time, and writes it to the data directory** | |

The limit is a voter's rule, so it changes no header. Ending the automatic confirmation does, so proposals have version 5, and those of version 4 keep it.

## Details that were not obvious

- A confirmation is a window of one day from its time, and not an upper bound. Otherwise one wrong confirmation would permit every smaller jump for a year.
- A voter's range reaches from the peers' time to its own. With its own time unconfirmed, hostile leaders could have climbed that range by a day in each block, so it then ends at the peers' time.
- Only `/readyz` and its metric fail during a step. Clients route by `is_ready`, and block time is right if the step is wrong.
- The network clock forgets a corrected step only after 32 blocks, so the signal also needs the validator's own clock to be ahead.
- A generation sets block time without a proposal, and so at first escaped the limit: under clocks a year ahead, it misdated every later receipt. Its approval now needs the same confirmation. `recover rehearse` omits that.
- `devnet` confirms the time itself, because a development network is often down for days.

## Tests

`start_under_a_wrong_year_makes_no_block_and_cannot_be_confirmed_with_the_true_time` and `paused_machines_fail_readiness_until_their_time_is_confirmed` on real processes,
`outage_of_over_a_day_ends_once_a_quorum_confirms_the_time` in `morrow-core`, and `only_the_operator_confirms_a_step_and_only_once` in `morrow-types`.
