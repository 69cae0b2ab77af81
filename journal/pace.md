# The pace, and when timeouts start

`leader-rules.md` has the design that replaced parts of this one.

## Problem

Blocks come once a second, so most of a view is idle waiting, and a hostile leader can spend that second too: by
finalizing an empty block, or by leaving validators unsure whether the last block finalized. Three hostile leaders
in a row then cost four seconds. But if voters shorten their timeouts on private evidence, an honest leader with
different evidence gets skipped.

## Options (reasoned; the measured comparison is in `stall-cost.md`)

| Option | Problem |
|---|---|
| Only the honest leader hurries when batches are overdue | The next hostile leader still gets a full interval |
| Refuse a cut that omits overdue tips | Hostile lanes report to the voters and not to the leader, and get an honest leader refused |
| Echo reports, so that a quorum at one validator implies a quorum at all | Fixes that, but an honest cut could then hold a batch that only one honest validator has |
| Voters hurry at a quorum of reports, leaders at f + 1 | Needs a 4Δ to 5Δ margin, which the adversary censors for free |
| Skip leaders that keep failing | Does nothing against first strikes, and skips honest validators that were down |
| **Each validator judges alone, and timeouts start at a quorum of `Ready`** | One more message delay per late view |

`Ready` separates the two concerns. The invariant depends only on the thresholds, f + 1 to propose and a quorum to
start the timeout, and holds for any reason a validator may have to hurry. The pace rules became heuristics whose
worst failure is an early block. The waits for a finalization and for the parent block left the timeout derivation,
which went from 5Δ to 3Δ, and a separate leader timeout was no longer worth having.

## Wrong guesses

- *Always send `Ready` at the pace time.* That is n^2 more messages in every normal view. It is held back for 2Δ until
  a block has been late.
- *A late notarization hurries the next view.* On an overloaded machine every view is late, so blocks would run
  back to back and keep it overloaded. The pace time now comes from the last finalized block alone, and a
  notarization can only postpone it.
- *Restart the pace from the proposal's arrival.* The period drifts by one delay per block, and an early guarded block
  pushes the next one later: with 49 crashed, about 0.9% of transfers would have passed 1.5 s.
- *Ignore early blocks.* Two groups of validators can then keep different phases and hurry each other for ever.
  Aiming at multiples of the interval on the block's own timestamp has no such state.

## The exact rules

| Time | Step |
|---|---|
| Tick - 2Δ | Every lane flushes most of the interval's transfers, if the interval is longer than 4Δ. |
| Tick - 0.7Δ | Every lane flushes the rest. These batches are small, so they are quick to verify. |
| Tick | A block is due. The leader proposes as soon as it can include the batches that reach it by Δ / 4 after the tick, except 1/256 of the block's bytes. |
| Tick + 1.2Δ | The leader proposes at the latest. A validator that has not voted broadcasts `Ready`. |

A lane whose batches are erasure-coded flushes 0.4Δ earlier. The second flush makes its tick only if nearly all validators report it.
So the [short interval](../docs/internals/protocol.md#modes) has only the first, which leaves time for echoes, and its leader waits at most 0.6Δ.

A notarized block *serves* the ticks up to Δ / 2 after its *cutoff*. For each validator, the cutoff is the earliest of three times: when the proposal
arrived, when the validator sent `Ready`, and when it confirmed the oldest batch that the block omits. So a leader gains no idle time by proposing early,
by finishing late or by proposing an old cut. A block stays due after a failed view, and becomes due at once if the last one is not finalized 2D after its notarization.

| Mode | When | Effect |
|---|---|---|
| `normal` | | One tick per block interval |
| `short-interval` | After a *late* block, for 256 times as long as it was late, and at most 5 minutes. Also while lanes carry over 7 MB of transfers a second. | The interval is divided into parts of at least 2.5Δ: four ticks a second. A stall then begins with 0.25 s of transfers waiting instead of 1 s. |
| `overloaded` | The validator's own share checks take over Δ / 3 | No short interval, which would add work. Most certificates come from peers. |

A block is late if it is durable more than 3.5Δ after the first tick that could have ordered one of its batches. If a tick's block omits such a batch, another block is due by the next short tick,
so a censor gains at most a quarter of a second. Hostile validators can keep the short interval on, which costs CPU time and lowers latency.

Checking a certificate costs a seventh of making one. So an overloaded validator first waits up to Δ for a peer's, unless it is one of that round's eight rotating *combiners*. It still checks every share afterwards.
