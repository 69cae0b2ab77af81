# A paused node hid a lost payment

Found by a model that tested the fixes of recovery on real processes.
The search for a pruned header waited 5 s for a silent node, so `submit --timeout 10` ran out of time to compare, and reported the payment as acknowledged.

[`bugs/lost-payment-stays-acknowledged.md`](lost-payment-stays-acknowledged.md) describes the mechanism and what was changed.

## Test

`silent_node_does_not_delay_the_search_for_a_pruned_header`.
