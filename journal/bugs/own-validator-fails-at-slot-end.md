# With one validator, payments failed at the end of a slot

## How it showed

A model that tried public bug reports of other systems found it. About 0.1 s of payments got 504 at most ends of a slot.

## Cause

One validator cannot prove an expiry, and that unknown outcome was reported just before the log would have proven it.

## Fix

The order stays open until the state file has passed the range of its id, and then gets the next id.

## Cost

After a false claim of expiry, the payment waits for its timeout instead of failing at once.

## Test

`unconfirmed_expiry_leaves_the_order_open_until_the_log_has_passed_its_id`. It fails with the fix switched off.
