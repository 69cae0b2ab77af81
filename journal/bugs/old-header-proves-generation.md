# One unready node made a reader accept a withdrawn receipt

A model that followed up on leads found it. Blocks were dated 60 s ahead, and a generation withdrew them. A reader reached only the validator that had missed the recovery. When the local clock passed that node's last block, `follow` succeeded, and a gateway returned the withdrawn receipt.

**Cause.** Any header near the local clock counted as proof that the generation continues.

**Fix.** In both clients, a node's last block confirms the generation only if that node is ready. A payer returns a stored payment only once a check has confirmed the generation.
A block whose own time is near the local clock needs a report of a ready node from the last 30Δ, or else the whole check. Heartbeats and the key check supply that report, so no first receipt waits.

**Rejected.** A whole check before every new block would download a block and open two connections every few seconds, and would pass on the same node's word.

**Limit.** A hostile node can claim to be ready. The key check asks every node twice a minute, so the reader stops if it reaches one of the new generation. If it reaches none, it sees exactly a live network with one reachable validator, which is a stated assumption.

**Cost.** A payer's first repeat, and each comparison of its state file, can need one round of status requests. A follower sends one status request every 30Δ, and that block waits for it.

**Tests.** `last_block_of_an_unready_node_confirms_nothing_when_the_clock_passes_it`, `withdrawn_block_is_refused_when_the_clock_passes_its_own_time` and `new_block_needs_a_recent_report_of_a_ready_node`. Python has the first and the last.
