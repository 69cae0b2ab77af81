# A reload during an outage hid a gateway's receipts

Found by a model that tested the fixes of the clients. No release had this bug.
After SIGHUP with every validator down, a lookup of a paid reference got 503.

## Cause

A recorded payment needs a [comparison with the log](lost-payment-stays-acknowledged.md) unless the payer has already reached the log's end. A reload replaces the payer.

## Fix

The `Record`, which all payers of a process share, remembers that a follower has reached the end. The new payer still attempts the comparison, and a loss that it finds refuses the file.

## Cost

A reload no longer makes a gateway withhold its receipts after a recovery that it has missed. Only a restart does, as the procedure requires.

## Test

`reload_during_an_outage_does_not_change_whether_receipts_are_served`, which also reloads a gateway that has never reached the end.

A gateway that reaches no node [now withholds its receipts](lost-payment-stays-acknowledged.md), so the flag that this fix moved is deleted.
