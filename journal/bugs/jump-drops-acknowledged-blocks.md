# A recovered network jumped back to the abandoned branch

Found by a model that tested consensus, recovery and catch-up, on release 0.3.0.

## How it showed

Three validators resumed from old backups and acknowledged a payment. The fourth returned with its longer log. The three jumped to its end, and all four answered `expired` for the payment.

## Cause

Catch-up took any certified block at a greater height for a descendant of the tip.

## Fix

Blocks after a recovery have far higher views than abandoned ones. A header above the tip whose view precedes the recovery is no target, and a download that yields one counts as a refusal.
The returning validator gets the current header, verifies it, and exits.

## Options

Stopping every validator that sees both branches would be safe too, but any member with an old disk could then stop the network at will.

## Cost

Health answers in a recovered epoch carry one header.

## Test

`longer_abandoned_branch_stops_only_its_holder` in `crates/morrow-core/tests/scripted/recovery.rs`.
