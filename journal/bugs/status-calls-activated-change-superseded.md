# `status` called an activated change superseded

A model that followed other models' unproven leads found it in release 0.3.0.
After a later change of one lane weight, the resharing whose shares were in use had the same stage as an abandoned rival, and repeating `submit` failed.

## Cause

The commands compared the channel's result only with the latest configuration.

## Fix

`status`, `submit`, its `--wait` and `approve` now ask which configuration started the change's own epoch. The latest configuration settles that if it is of that epoch or the next,
or has the change's sharing. Otherwise they fetch that epoch's handover, and fail with the cause if no validator sends it.

A new stage for a replaced change was rejected, because a script that waits for `active` could then miss it.

## Cost and limits

`active` does not imply that the change is the latest. The text names the epoch of the network.

## Tests

`activated_change_stays_active_after_later_changes`.
