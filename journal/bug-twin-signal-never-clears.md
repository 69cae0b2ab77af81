# A stopped twin's alerts never clear (open)

A model that tested the operator's procedures found it in release 0.3.0. 75 s after the twin was stopped, both metrics still
reported it and `/safez` failed.

## Cause

Three flags are set by evidence of a twin, and nothing resets them while the process stays in its epoch.

## Fix and options

Not fixed. Restarting the remaining process clears them, and must not wait for its `/safez`.

Each flag could expire a minute after the latest evidence. Peers can repeat a proof without end, though, so the process would have
to draw a new run id after each proof. That design was drafted, but not completed or tested.

## Cost

None.

## Test

`known_issue_stopped_twin_is_still_reported` is expected to fail.
