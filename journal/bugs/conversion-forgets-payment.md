# A converted file forgot a payment

## How it showed

A model that tested payments and the gateway found it. Release 0.1.0 had tried `inv-17` and then paid `INV-17`. After the conversion, `INV-17` was
paid again.

## Cause

The first entry of a reference got the shared tag, and the later ones were searched only if that entry existed. It was an attempt, and expired.

## Fix

Each entry with a random id is also indexed under its normalized reference, and `resolve_reference` always reads those. A payment decides before an
attempt, and then the current network before another.

## Options

Giving the shared tag to the payment fails if two attempts are converted and the second is ordered later. Looking up only the migrated tag would find
`INV-17`, but would pay `Inv-17`.

## Cost

One more index search for each new reference, and format 5.

## Test

`converted_payment_outlives_an_earlier_attempt_at_its_reference`. It fails with the fix switched off.
