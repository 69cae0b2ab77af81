# A backoff that hostile validators cannot steer

## Problem

Hostile validators can hide a slow honest one from the [delay estimate](measured-timeouts.md). The backoff that covered this counted failures in a row, doubled up to 4Δ, and fell after any quick block. It had three faults:

| Fault | Figure | Cause |
|---|---|---|
| Deflation beside a very slow disk | p99 of 14 s at 6Δ, and 36 s at 10Δ | Growth beyond 4Δ was slow, to limit the next fault. |
| Recovery from a minute without one honest validator | Up to 19 s | Hostile validators fail every turn meanwhile, and only a block lowered the backoff. |
| Hostile share of blocks beside a 10Δ disk | 64% of 7 scripted validators, 71% of 16 simulated | Each quick hostile block lowered it. |

No single turn tells the cases apart. "The leader is honest, S is slow, and these f withhold" looks like "the leader left these f out, and S pretends".
So every rule must use time, the number of distinct proposers, or a change in who is present.

## Options

Median p99 in seconds over seeds 1 to 4 (1 to 3 in the first row), with 16 simulated validators for 60 s. The share is of `exclude-leaders` at 10Δ over 300 s. Each row adds to the one above.

| Rules | `deflate-delays` at 3Δ | 6Δ | 10Δ | Hostile share |
|---|---|---|---|---|
| Before | 6.1 | 14.2 | 36.1 | 71% |
| Growth with the stall's length up to the slowest peer, tripling after f + 1 failed proposers, and no fall before four quick turns in a row | 6.5 | 13.3 | 25.9 | Not run |
| A turn without a proposal gets a third of the backoff | 5.3 | 10.5 | 22.5 | 53% |
| **The median of 2f + 1 proposers instead of the tripling and the series, and growth at a turn's start instead of its failure** | 5.3 | 10.1 | 20.3 | 46% |
| For comparison: silent leaders that do not deflate | 5.0 | 10.3 | 17.3 | |

The series passed the scripted test with 40%, and failed in the simulator. I had assumed that hostile proposers have a third of the turns. But the failures fill the skip list with
honest proposers, so they have 48%, and four quick turns in a row are common. The median has no such assumption. It needs f + 1 honest failures for each tripling, which is slow at 150 validators, so the stall delay remains.

A leader that proposes and then splits the votes still gets the whole timeout, as it does without deflation. At 10Δ the worst seed had 32 s: every view, even a skipped one, costs two syncs of the slow disk.

The target of 3.5 s at 3Δ holds only while hostile leaders propose. The first 2 s of a hidden slow disk look like five hostile leaders, and reacting earlier would lengthen those on a healthy network.

## The return of a peer

A returning peer restores the backoff that applied when it left. The first block then follows a 60 s partition within 1.3 s, with true or false claims, at 12 views each.

An earlier attempt gave `deflate-flapping` a p99 of 46 s, because hostile peers return at will, and to one victim at a time. Three limits now answer that. A return undoes only the growth of its own absence.
It counts once a minute. And validators adopt the (f + 1)-th highest backoff of their peers, so a reset of up to f victims changes nothing. `deflate-flapping` has 19.1 s at 10Δ, like plain deflation.

Until release 0.5.1, which [defers a second reset](bugs/backoff-reset-used-up.md), this remained: a hostile peer that uses up the reset shortly before the real return, beside a false claim to be slow, leaves hostile turns of up to 6 s until honest blocks have lowered the backoff.
A budget for each peer would close that, and allow about 90 resets in a row during a real stall instead.

I looked for one exact rule, and think that none exists. A hostile return is the same input as an honest one, and only the turns after it tell them apart.
Beside a slow validator, each return that counts fails an honest turn, so some returns must not count, and the attacker can use up whatever counts first.

| Rule | How the attacker answers |
|---|---|
| A return counts if the absence began before the last reset | 49 peers leave together and return one at a time: 49 resets during a real stall. |
| It counts if the absence is twice as long as the last one | The hostile peer leaves when the partition starts, as in the test. |
| It lowers the last reset's value, and keeps the growth since | It returns 20 s earlier, after which the backoff is at its limit again. |
| A reset is undone if the next turns fail | 49 peers keep a reset in force all the time. |

## Not built

| Option | Objection |
|---|---|
| Count only peers that vote toward the fastest quorum | Attackers vote until a disk is slow. |
| Take a late nullification as proof of a slow network | Attackers can help to nullify. |
| Alternate short and long timeouts | The coalition stops at a long one. |

## The exact rules

**The delay estimate** follows measured round trips.

1. A validator's *processing delay* is its time to check a quorum of votes, plus the second longest of its last six waits for the vote log. Its health queries and answers carry that value.
2. It queries its peers every 2 s. It does so within 5Δ after a failed turn, a wait of 3D for a quorum of `Ready`, or a large change of its processing delay.
3. A peer's *round trip* is the longer of its last two answer times, up to twice the latest, plus both processing delays.
4. The *quorum round trip* R is the longest round trip in the fastest quorum of active, voting validators. The estimate is R - Δ.

On a stable network the honest validators alone are a quorum within 2Δ, so hostile ones cannot raise the estimate above Δ. They can *lower* it: if they answer
promptly and never vote, they hide a slow honest validator. A turn that fails for that reason looks like the turn of a hostile proposer, except that it keeps happening.

**The backoff** therefore follows [failed turns](../docs/internals/protocol.md#the-skip-list). It is the longest of three delays.

| Delay | Rule | Reason |
|---|---|---|
| Stall delay | After 20D without a finalized turn since a failed one, it grows by a third of the further time. A finalized turn halves it, but not below twice what that turn needed. | 20D are five hostile turns, and each further one is three times less likely. |
| Median | Each of the latest 2f + 1 proposers has one sample: three times the unit that its turn needed or failed with, or 0 if the estimate sufficed. | It lies between two honest samples, so quick hostile blocks do not lower it. |
| Adopted delay | The (f + 1)-th highest backoff that peers claim from those two rules | One short timeout fails a view. |

The first two end at the delay that the slowest peer explains. Beyond it, the stall delay grows by 1/32 of the time. If a peer answers again after 5 s of absence, both return to their
value before it left. That happens once a minute at most, unless a quick turn follows. A peer that was absent during that reset can cause another, once in f + 1 minutes, after a turn has failed at the delay that the slowest peer explains. Up to age 5, a turn without a proposal gets a third of the backoff.

| Follows | What |
|---|---|
| D | The timeouts of views and ranks, the deadlines of turns, the wait for a finalization, and the age in the inclusion rule |
| The estimate | Resends, [readiness](../docs/operate/monitoring.md), and the clients' [attempt timeouts](../docs/integrate/client-guide.md). A stall must not extend these, and it raises the backoff. |
| Only Δ or the clock | Ticks, flushes, the wait before rank 0, leases, id lifetimes, clock tolerances and the handover's report window |
