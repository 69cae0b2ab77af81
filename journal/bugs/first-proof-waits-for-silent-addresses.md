# The first proof of the epoch waits for silent addresses (partly open)

A model that tested the clients found it. If over a third of a node list is silent, the first listing took 10 s.

**Cause.** The key check waited 5 s for those nodes, and the proof of the current epoch then waited 5 s again.

**Fix.** The key check records which nodes were silent, and the proof does not await them. The Python client runs both at once. The test is `first_proof_does_not_repeat_the_wait_of_the_key_check`.

**Open.** One wait of 5 s remains. Three ready members and two silent addresses send exactly the messages of a hostile old quorum beside two slow current members, so a shorter wait would [believe forgeries](reader-waits-only-three-delay-bounds.md) that this one refuses. `known_issue_first_proof_does_not_wait_for_silent_addresses` shows it.
