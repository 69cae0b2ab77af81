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
