# A joiner that filled its disk before `finish` never prepared

A model that tested the operator's tools and procedures found it in release 0.3.0.
After `observe --fill-validator`, `finish` noted that it had created no vote log, and the change waited for the joiner without end.

## Cause

The fill leaves a vote log without a floor, which means lost votes. `finish` skipped any used directory, and a joiner can recover only in its own epoch.

## Fix

Once a quorum has confirmed that the change is not active, `finish` adds the floor to a vote log that has none. That is the same evidence on which it creates a new log.

## Cost and limits

`finish` opens the data directory, so no other process may be using it. Otherwise it says that it created no vote log, and must be repeated.

## Tests

`joiner_prepares_if_its_disk_is_filled_before_finish`.
