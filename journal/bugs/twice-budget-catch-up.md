# A validator never caught up on a link that had room

Found by a model that tested consensus, lanes and catch-up, on 0.3.0.
On a link of twice the data budget, a validator that had been down for 15 s received 202 MB for 77 MB of log, and stayed behind.

## Cause

Sixteen downloads ran at once with a fixed timeout of 10Δ. Their answers took longer, so they were discarded and requested again.

## Fix

Timeouts and hedge delays follow the median response time up to 160Δ, and the number of downloads follows the link. [The reference load](reference-load-catch-up.md) needed more.
A link that is slower than twice the budget can still stay behind; see [saturation](saturated-validator-stays-behind.md).

## Tests

`slow-link-catch-up.toml` in `morrow-sim`. Seeds 1 to 3 failed before the fix.
