# Proposing before the seed picks the leader

Times are in ms. All figures are from the simulator.

## Problem

Over half of the [first minute's p99](first-minute.md) is consecutive hostile turns, at about 420 each. A leader can stall because it knows its role before it acts.

## Design

At each tick, every validator sends its cut by the lanes' reliable broadcast. The previous certificate still fixes the leader, and voters build the proposal from that leader's cut.
Every validator is judged at every tick, so an attacker must misbehave before it knows whether that pays.

The cut is then older by one reliable broadcast. That takes about 200 on the machines below, and 440 with a deadline that honest validators always meet. The inclusion age must grow by more than that.

## A bound

**I did not build the protocol.** The commit "Try cuts that are fixed before the election" simulates its best case. Honest cuts are `timing.cut_delay` old, and the inclusion age is 680 or 920.
The attacker is `censor-stale`, since the design leaves a leader no power over its certificates. The n cuts per tick cost nothing, and nobody is listed for a late one.

31 validators, 372 transfers/s, a term of 64 views, and a packet cost scaled by 150 / 31. Cells are the mean p50 and p99 of first minutes.

| Rules and attack | 10% preemption, 12 seeds | 18%, 4 seeds |
|---|---|---|
| Rounds of votes | 74 | 116 to 129, as on 150 machines |
| Today's, `split-vote-silent` | 661, 1,887 | About 980, 2,247 |
| Today's, `censor-stale` | | 874, 1,957 |
| The bound, with a delay of 200 | 855, 1,340 | 1,097, 2,203 |
| The bound, with a delay of 440 | 1,095, 1,603 | |
| A delay of 200, if leaders can still time certificates (`deadline-cut`) | | 1,173, 3,054 |

## Decision

It is not kept. With quick rounds and a sound deadline, the best case gains 284 at p99 and loses 434 at p50. With slow rounds, even the delay without slack gained only 44, though four seeds are few.

The bound also omits two costs. A healthy network must not get slower, so the design could start only after a first stall, and an attack chooses its worst series for its start.
And judging 101 honest validators four times a second would fill the skip list with slow ones.

On machines whose rounds stay far below Δ, the row with 1,340 makes it worth another look. A smaller Δ gains about as much there, with no new rule.
