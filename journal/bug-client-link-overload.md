# A client that fills its own link sheds nothing

Found by a model that tested recorded histories against the promises, on 0.3.0. **This bug is open.**
At 20 times the capacity of its link, a client got 3,100 receipts in time for 22,300 ordered transfers.

## Cause

Shedding starts only after `busy` answers, and transfers stay queued for the link after their timeout.

## State

Nothing was tried yet. Noticing late receipts would not do, because 2 s at that rate queue 40 s of data. The client needs a limit on the bytes in flight that grows with receipts.

## Test

`known_issue_overload_without_refusals_is_not_shed` in `morrow-client` is expected to fail.
