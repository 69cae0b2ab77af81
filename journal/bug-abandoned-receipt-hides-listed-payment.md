# An abandoned receipt replaced a payment in a listing

Found by a model that tested the clients and the gateway.

## How it showed

A recovery lost one payment of a key, which then made another. While a state file was rebuilt, a hostile node listed the lost receipt instead of the current one.
The file reported the lost payment as acknowledged, and paid the other again.

## Cause

The members confirm only the number of transfers. A certificate counted as proof that a transfer is in the log, but those of abandoned blocks stay valid.

## Fix

A receipt that is older than 30Δ starts the survey that followers use. If its height is above a recovery, a node must serve the lane indexes of that block, which certify its branch.
A later receipt in the same branch's heights needs no request if its view and timestamp are higher too, because abandoned blocks precede the branch that replaces them.
A source with a disputed receipt loses its turn. [Submissions and lookups](bug-abandoned-receipt-acknowledges-repeat.md) use the same check.

## Options

| Option | Verdict |
|---|---|
| Let the members sign a digest of the listed transfers | Exact, but it changes the API, and covers no submission or lookup. |
| Ask f + 1 members for the timestamp of each block | One round of requests for each block with a payment. |
| Survey for every receipt | Each `submit` would contact most nodes. Validators wait 30Δ before a recovery, so a new receipt needs no check. |

## Cost

At most one survey in 30Δ while old receipts arrive, and after a recovery one block chunk for each branch of a listing.

## Test

`abandoned_receipt_replaces_no_listed_transfer`.
