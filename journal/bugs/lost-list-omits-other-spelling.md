# A lost payment left the list when another spelling was paid

Found by a model that tested release 0.5.0 on real processes.

## How it showed

`kQ7a` was withdrawn. Once `Kq7A` was paid, `reconcile` listed nothing.

## Cause

Any payment under the lost row's tag counted as its repayment, but all spellings compete for one tag.

## Fix

Each named entry is looked up by its exact reference. The extended simulation then found that an earlier use of a reference, from before the window, also hid a loss. A payment now counts only if its id outlasts the generation's start.

## Limit

An entry that is known only from the log has no reference, and is [compared by its transfer](lost-list-misjudges-other-copy.md). The state file that sent it lists it by name.

## Test

`lost_payment_stays_listed_when_another_spelling_takes_its_tag`.
