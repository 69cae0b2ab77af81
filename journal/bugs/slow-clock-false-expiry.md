# A slow client clock permitted a false `expired`

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

After growth from four members to seven, a client with a complete list and a clock that was 30 s slow said `expired` in 23 of 180 lookups of a paid transfer.

## Cause

The first header whose timestamp was near the local clock decided the epoch. Hostile members offered a matching one from before the change.

## Fix

Headers and clocks take no part in [finding the epoch](short-list-false-expiry.md) any more. Keeping a recent header as a shortcut would have kept the bug, also for a correct clock while block time is ahead.

## Cost

The shortcut needed one validator, and the proof calls all of them.

## Test

`claims_under_an_earlier_epoch_do_not_confirm_an_expiry` in `crates/morrow-client/tests/client/membership.rs`, whose claimants serve an old epoch's block with the present time.
