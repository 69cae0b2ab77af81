# A reload during an outage hides a gateway's receipts

Found by a model that tested the fixes of the clients. No release had this bug, and **it is open.**
After SIGHUP with every validator down, a lookup of a paid reference got 503.

## Cause

A recorded payment needs a [comparison with the log](bug-lost-payment-stays-acknowledged.md) unless the payer has already reached the log's end. A reload replaces the payer.

## Fix

None was tried. The shared `Record` could remember that a follower has reached the end.

## Test

None yet.
