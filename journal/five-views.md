# Five views

`agreed-skip-list.md` and `hostile-runs.md` have the designs that replaced parts of this one.

## Problem

With 49 of 150 hostile, five hostile leaders in a row have probability 0.37%, which is hundreds of times a day.
The promise needs about 1e-9. Deterministic agreement takes f + 1 rounds, so any fix spends time inside a view.
The question is how much time the adversary can make it spend, because p99 latency has a target too.

## Options from the first models

These figures come from timing models, not from this code.

| Option | Failure per five views | Why not |
|---|---|---|
| Skip inactive leaders | 3.7e-3 | Hostile leaders stay connected |
| Ranked backup proposers | 3.7e-3 | Rank 0 splits the vote at the deadline |
| Suspend leaders that failed | 3.2e-3 at the first strike | Misses blocks that are notarized and not finalized, and punishes honest validators that were down |
| Count heights as views | 0 | A renaming |
| One guarded view, m = 14 | 4e-10 | Stalls of 8 to 10 s |
| m = 5, then m = 11 | 2.2e-10 | A late finalization makes validators disagree on m |
| Guard from age 4, m = 8, signature-chain relay | 2.6e-10 | The starting design; see below |

## Why the relay guard was replaced

In the starting design all members propose at once, and a Dolev-Strong relay among them agrees on the best
candidate. It cannot stop early: a hostile rank 0 that collects endorsements and keeps the candidate to itself
forces the full (4m + 2)Δ = 3.4 s. That needs only four hostile draws in a row, probability 1.1%.

Latency is weighted by time, so long gaps count more than their probability. The share of transfers above x is
E[(gap + pipeline - x)+] / E[gap]. With a 0.3 s pipeline and 0.35 s per failed view, worked out by hand:

| Guard | Time per hostile step | Transfers above 2.5 s |
|---|---|---|
| Relay | 3.4 s for the first | about 3% |
| Ranks in turn, three timed deadlines (vote, lock, propose) | 7Δ | about 0.9 to 1.1% |
| **Ranks in turn, candidate or closure** | 5Δ + one delay | about 0.7 to 0.85% |
| Ranks in turn, with a confirm vote | 3Δ + one delay | about 0.5% |

So the relay guard cannot meet a 2.5 s p99, whatever else is done, and it was not built. Letting ranks take turns
stops at the first honest member, which makes the tail geometric.

The confirm variant is the fastest under attack and needs no timing for its inner agreement. It is Simplex nested
inside a view, though, which comes too close to renaming iterations. The chosen guard has one timed rule instead of
a confirm vote: vote by 3Δ, close at 5Δ. It keeps the failure probability of the relay guard, needs no signature
chains, and its two certificates go through the same verifier, log and forwarding as all others.

## What it is honest to claim

A guarded view can last as long as several ordinary ones. The guard buys the view count and removes nothing from
the far tail in seconds; the pace rules in `pace.md` are what shorten stalls.

## Details that mattered

- Ages 4 and 5 use the same timeouts. A finalization released late moves validators from one to the other at
  different moments, and a validator with a doubled vote window could vote after another had closed.
- Closing early is safe only for a validator that then never endorses. That makes crashed members free.
- Closures must be transferable, or validators enter the next rank more than Δ apart. So `close` is a threshold vote.
