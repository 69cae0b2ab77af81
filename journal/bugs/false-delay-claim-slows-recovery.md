# A false claim of slowness delays the recovery from an outage

**Open.** It costs time only. Test: `known_issue_false_claim_during_a_partition_does_not_delay_the_recovery`.

## Cause

After four failed turns in a row, the backoff doubles up to the estimate that the slowest active peer explains, and beyond that it grows by 1/16.
A peer's processing delay is its own claim, so one hostile validator removes that limit. While one honest validator is cut off, f hostile ones can
complete each nullification and closure, so turns keep failing. Only a finalized block lowers the backoff, so each hostile turn before that block takes the raised timeout.

Seven scripted validators, two of them hostile, and one honest one cut off for 9 s, at 12 different views:

| Hostile claims | Time from the repair to the first block |
|---|---|
| True | 0.8 to 1.8 s |
| One claims the longest delay | 0.9 to 22.2 s, and over 5 s in 5 of 12 |

`raised-timeouts.toml` with `inflate-delays` as its fallback does not show it (at most 2.9 s in 4 seeds). All of its attackers claim the delay from the start.

## Options, none of them built

| Option | Objection |
|---|---|
| Lower the backoff when an inactive peer returns, as release 0.4.0 did | Hostile validators that flap would keep it low, unless each peer's resets are limited. It misses outages in which no peer becomes inactive. |
| Double only if late votes complete a quorum | Hostile validators can send those late votes. |
| Take the (f + 1)-th slowest peer | It hides the one slow honest validator, which is the backoff's purpose. |
