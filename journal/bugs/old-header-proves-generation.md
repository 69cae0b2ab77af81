# One unready node made a reader accept a withdrawn receipt (partly open)

A model that followed up on leads found it. Blocks were dated 60 s ahead, and a generation withdrew them. A reader reached only the validator that had missed the recovery. When the local clock passed that node's last block, `follow` succeeded, and a gateway returned the withdrawn receipt.

**Cause.** Any header near the local clock counted as proof that the generation continues.

**Fix.** In both clients, a node's last block confirms the generation only if that node is ready. A payer returns a stored payment only once a check has confirmed the generation.

**Rejected.** A check before each client's first new block would also cover the withdrawn blocks whose own time the clock is passing, and a hostile node that replays them on time. It would delay every first receipt, so those cases remain outside the assumptions.

**Open.** A withdrawn block whose own time is near the local clock is accepted without a check.

**Cost.** A payer's first repeat, and each comparison of its state file, can need one round of status requests.

**Test.** `last_block_of_an_unready_node_confirms_nothing_when_the_clock_passes_it` in `crates/morrow-client/tests/client/generations.rs`, and `test_last_block_of_an_unready_node_confirms_nothing` in `python/tests/test_generations.py`. The expected failure `known_issue_withdrawn_block_is_refused_when_the_clock_passes_its_own_time` shows what stays open.
