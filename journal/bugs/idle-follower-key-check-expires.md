# The first block after a long halt waited for silent nodes

A model that reran earlier scripts found it before the release. In two of eight runs, a follower got its first block 5.2 s after a halt.

**Cause.** A check of the keys lasts for 60 s, and only the start of a read renewed it. After a longer wait, the block needed a new check, which takes 5 s if over a third of the list is silent.

**Fix.** Both clients renew it while they poll the nodes during that wait.

**Cost.** A waiting follower asks every node for its status each 30 s, or at each poll while fewer than a third answer.

**Tests.** `first_block_after_a_long_halt_does_not_wait_for_a_silent_node`, and in Python `test_waiting_follower_renews_its_check_of_the_keys`.
