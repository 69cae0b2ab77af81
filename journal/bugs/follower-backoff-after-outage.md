# After an outage, followers waited up to 16 times too long

A model that tested the client libraries and the observer found it in release 0.3.0.

## How it showed

After a halt of a minute, both followers delivered the first new block over 10 s late, for a limit of 1.5 s.

## Cause

The stall timeout doubled after each pass over the list, even if no chunk had arrived, and only one source was open at a time.

## Fix

The rounds of the [race](follower-waits-at-each-node.md) never last longer than one stall timeout. Only the time after which the kept, silent connection is replaced still doubles, and three other streams are open beside it.

## Cost

None beyond that of the race.

## Test

`outage_does_not_slow_the_search_for_a_source` in `crates/morrow-client/tests/client/connections.rs`.
