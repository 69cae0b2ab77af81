# A removed member's token still opened the gateway's `/metrics`

A model that tested access limits found it. That route was added after the layer that checks the token's member.

A request for it with the hub's token now gets 401 once the removal is known, before the connection counts as authenticated. The same layer was not reused, because it needs a recent block, and would take the metrics from the operator during an outage.

Test: `hub_of_a_removed_member_reads_no_later_block`.
