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

## What remains

A model that reran the script saw a delay of 5.2 s in one of five runs on busy cores, and 5.4 s in one of three with release 0.5.0.
An old block needs a check of the generation. If the nodes answer that before they are ready, it awaits a silent one for 5 s, and does not ask the others again.
`known_issue_generation_check_from_an_outage_ends_with_that_outage` shows that wait. That it also delayed those runs is inferred from its length.

Ending at f + 1 answers would miss a slow node's proof of a later generation. **Asking the unready nodes again during the wait is a fix that is left to try,** in both clients.
