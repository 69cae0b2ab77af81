# The gateway counted a dead validator as current for five minutes

A model that followed the manual found it. The survey behind `nodes{state}` ran every 300 s, because it downloaded a handover of up to 60 kB from every node.

It now runs every 30 s, and downloads only the handover of an epoch that it has not verified. An unchanged warning still repeats every five minutes.
The client's own connection states were no alternative, because it connects only to the nodes that it uses.

Cost: one status request to each listed node every 30 s.

Test: `metric_counts_a_validator_that_stops_while_the_gateway_runs`.
