# A delayed handshake looked like a stolen key

A model that tested the peer links found it. A validator restarted while the network delayed its `Hello`. Its peer saw the old process after the new one, and reported two processes with one key.

**Cause.** The order in which handshakes end proves no overlap.

**Fix.** A connection of the previous process is refused if its handshake began before the new process registered. One that began later proves that both ran at once, and is still reported.

**Test.** `handshake_that_outlasts_its_process_is_no_duplicate_instance`.
