# `/safez` ignored that a change can remove a clock on which votes rely

A model that fixed `/safez` for split clocks noted the lead. A scripted test confirmed the signal. Four of seven clocks are 60 s behind, and the other three validators vote only because f + 1 peers report that time.
One such peer is spare, so a stop counted as safe, also while a pending change replaced one of the four. The stall that a stop and that handover would cause together was not run.

## Cause

The check of a pending change used the current epoch's number of spare clocks.

## Fix

While a pending change alters the members, each member whose votes rely on its peers' clocks counts as absent from the next epoch.

| Rejected | Why |
|---|---|
| Name the supporting peers in each health claim | It is exact, but adds a set to every claim for a state that the clock alerts already report. |
| Such a member withdraws its claim to be prepared | It would delay the very change that removes a member with a wrong clock. |

## Cost

`/safez` can fail for a change that keeps enough clocks, until the clocks are corrected or the change activates.

## Test

`split_clocks_forbid_a_stop_while_a_change_removes_the_spare_clock`.
