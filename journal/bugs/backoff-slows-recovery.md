# The backoff of a long outage delays the recovery

**Fixed** by [the return of a peer](../backoff.md#the-return-of-a-peer). This page has the earlier rules.

## Cause

While one honest validator is cut off, f hostile ones can complete each nullification and closure, so turns keep failing and the backoff grows.
Only a finalized block lowers it, so each hostile turn before that block takes the raised timeout.

At first the backoff doubled up to the delay that the slowest active peer explained. A peer's processing delay is its own claim, so one hostile validator
removed that limit. The doubling now ends at 4Δ, which fixed short outages. The slow growth beyond it remains.

Seven scripted validators, two of them hostile, and one honest one cut off, at 12 different views:

| Rule | Outage | Claims | From the repair to the first block |
|---|---|---|---|
| Doubling up to the slowest peer | 9 s | True | 0.8 to 1.8 s |
| The same | 9 s | One false | 0.9 to 22.2 s, over 5 s in 5 of 12 |
| Doubling up to 4Δ | 9 s | Either | Under 5 s |
| The same | 60 s | True | 0.4 to 10.3 s, over 5 s in 1 of 12 |
| Slow growth by 1/32 of the elapsed time, instead of 1/16 per failure | 9 s | One false | 1.1 to 2.1 s |
| The same | 60 s | True | 1.1 to 16.4 s, over 5 s in 4 of 12 |
| The same | 60 s | One false | 0.8 to 18.9 s, over 5 s in 4 of 12 |

`raised-timeouts.toml` with `inflate-delays` as its fallback did not show the first fault: at most 2.9 s in 4 seeds.

## Options that were not built

| Option | Objection |
|---|---|
| Lower the backoff when an inactive peer returns, as release 0.4.0 did | Hostile validators that flap would keep it low, unless each peer's resets are limited. Lowering it only to 4Δ would bound their gain, and looks the most promising. |
| Grow only if late votes complete a quorum | Hostile validators can send those late votes. |
| Take the (f + 1)-th slowest peer | It hides the one slow honest validator, which is the backoff's purpose. |
